# The seat-hold flow on redis-rb, with one worker. See README.md.

require "json"
require "redis"
require "securerandom"

SHOWS, SEATS, HOLD_MS, PAUSE_S, TIMEOUT_S = 64, 32, 600_000, 0.01, 2
HOLD, CONFIRM = %w[hold confirm].map { |name| File.read("#{__dir__}/#{name}.lua") }

def report(kind, **fields)
  puts JSON.generate(kind:, **fields)
end

def sell(client)
  show, first, token = "#{ENV["TAG"]}{show:#{Time.now.to_i}:#{rand(SHOWS)}}", rand(SEATS), SecureRandom.hex
  seats = (first..first + rand(2)).map { |number| "#{show}:seat:#{number}" }
  return if client.eval(HOLD, seats, [token, HOLD_MS]).zero?

  seats.each { |key| report("held", key:, token:) }
  order = "#{show}:order:#{token}"
  client.eval(CONFIRM, [order, *seats], [token])
  replies = [*seats.map { |seat| client.get(seat) }, client.hget(order, "buyer"), client.pttl(seats[0])]
  report("wrong", detail: "#{order} reads back as #{replies}") if replies != [token] * (seats.size + 1) + [-1]
  report("sold", key: order)
end

$stdout.sync = true
client = nil
until IO.select([$stdin], nil, nil, PAUSE_S)
  begin
    client ||= Redis.new(cluster: ["redis://#{ARGV.join(":")}"], timeout: TIMEOUT_S, reconnect_attempts: 0)
    sell(client)
  rescue Redis::BaseError => e
    report("error", detail: e.inspect)
    # A timeout does not make it fetch the slot map, so only a new client leaves a frozen node.
    client = nil
  end
end

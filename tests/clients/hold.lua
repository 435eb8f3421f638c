-- Holds all of KEYS for the token ARGV[1], for ARGV[2] ms, or none of them.
for _, seat in ipairs(KEYS) do
  local holder = redis.call("GET", seat)
  if holder and holder ~= ARGV[1] then
    return 0
  end
end
for _, seat in ipairs(KEYS) do
  redis.call("SET", seat, ARGV[1], "PX", ARGV[2])
end
return 1

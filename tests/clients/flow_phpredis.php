<?php
// The seat-hold flow on phpredis, with one worker. See README.md.

declare(strict_types=1);

const SHOWS = 64, SEATS = 32, HOLD_MS = 600000, PAUSE_US = 2000, TIMEOUT_S = 2.0;
// phpredis throws if a transaction is redirected, so a script does this.
const CONFIRM = "for i = 2, #KEYS do redis.call('PERSIST', KEYS[i]) end
    return redis.call('HSET', KEYS[1], 'buyer', ARGV[1])";

function report(string $kind, array $fields): void
{
    echo json_encode(['kind' => $kind] + $fields), "\n";
}

/** phpredis gives most error replies as false. */
function checked(RedisCluster $client, mixed $reply): mixed
{
    if ($reply === false && ($error = $client->getLastError())) {
        $client->clearLastError();
        throw new RedisClusterException($error);
    }
    return $reply;
}

function sell(RedisCluster $client, string $hold): void
{
    $show = sprintf('{show:%d:%d}', time(), random_int(0, SHOWS - 1));
    [$first, $token] = [random_int(0, SEATS - 1), bin2hex(random_bytes(16))];
    $seats = array_map(fn ($it) => "$show:seat:$it", range($first, $first + random_int(0, 1)));
    if (!checked($client, $client->eval($hold, [...$seats, $token, HOLD_MS], count($seats)))) {
        return;
    }
    foreach ($seats as $seat) {
        report('held', ['key' => $seat, 'token' => $token]);
    }
    $order = "$show:order:$token";
    checked($client, $client->eval(CONFIRM, [$order, ...$seats, $token], count($seats) + 1));
    $replies = array_map(fn ($seat) => checked($client, $client->get($seat)), $seats);
    $replies[] = checked($client, $client->hGet($order, 'buyer'));
    $replies[] = checked($client, $client->pttl($seats[0]));
    if ($replies !== [...array_fill(0, count($seats) + 1, $token), -1]) {
        report('wrong', ['detail' => "$order reads back as " . json_encode($replies)]);
    }
    report('sold', ['key' => $order]);
}

// Its warnings must not mix with the reports.
ini_set('display_errors', 'stderr');
$hold = file_get_contents(__DIR__ . '/hold.lua');
stream_set_blocking(STDIN, false);
while (fgetc(STDIN) !== false || !feof(STDIN)) {
    try {
        $client ??= new RedisCluster(null, ["$argv[1]:$argv[2]"], TIMEOUT_S, TIMEOUT_S);
        sell($client, $hold);
    } catch (RedisClusterException | RedisException $error) {
        report('error', ['detail' => $error->getMessage()]);
        // A timeout does not make it fetch the slot map, so only a new client leaves a frozen node.
        $client = null;
    }
    usleep(PAUSE_US);
}

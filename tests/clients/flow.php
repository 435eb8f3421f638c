<?php
// The seat-hold flow on phpredis or Predis, which the first argument names, with one worker.
// See README.md.

declare(strict_types=1);

const SHOWS = 64, SEATS = 32, HOLD_MS = 600000, PAUSE_US = 2000, TIMEOUT_S = 2.0;

function report(string $kind, array $fields): void
{
    echo json_encode(['kind' => $kind] + $fields), "\n";
}

function connect(string $library, string $address): object
{
    if ($library === 'phpredis') {
        return new RedisCluster(null, [$address], TIMEOUT_S, TIMEOUT_S, false, ['phpredis', 'none']);
    }
    if ($library === 'nameless-phpredis') {
        return new RedisCluster(null, [$address], TIMEOUT_S, TIMEOUT_S);
    }
    require_once 'Predis/autoload.php';
    $parameters = ['timeout' => TIMEOUT_S, 'read_write_timeout' => TIMEOUT_S];
    return new Predis\Client(["tcp://$address"], ['cluster' => 'redis', 'parameters' => $parameters]);
}

function script(object $client, string $name, array $keys, array $values): mixed
{
    $text = file_get_contents(__DIR__ . "/$name.lua");
    return $client instanceof RedisCluster
        ? $client->eval($text, [...$keys, ...$values], count($keys))
        : $client->eval($text, count($keys), ...$keys, ...$values);
}

function sell(object $client): void
{
    $show = sprintf('%s{show:%d:%d}', getenv('TAG'), time(), random_int(0, SHOWS - 1));
    [$first, $token] = [random_int(0, SEATS - 1), bin2hex(random_bytes(16))];
    $seats = array_map(fn ($it) => "$show:seat:$it", range($first, $first + random_int(0, 1)));
    if (!script($client, 'hold', $seats, [$token, HOLD_MS])) {
        return;
    }
    foreach ($seats as $seat) {
        report('held', ['key' => $seat, 'token' => $token]);
    }
    $order = "$show:order:$token";
    // phpredis throws if a transaction is redirected, and Predis has none in a cluster.
    script($client, 'confirm', [$order, ...$seats], [$token]);
    $replies = array_map(fn ($seat) => $client->get($seat), $seats);
    $replies[] = $client->hGet($order, 'buyer');
    $replies[] = $client->pttl($seats[0]);
    if ($replies !== [...array_fill(0, count($seats) + 1, $token), -1]) {
        report('wrong', ['detail' => "$order reads back as " . json_encode($replies)]);
    }
    report('sold', ['key' => $order]);
}

// Its warnings must not mix with the reports.
ini_set('display_errors', 'stderr');
stream_set_blocking(STDIN, false);
while (fgetc(STDIN) !== false || !feof(STDIN)) {
    try {
        $client ??= connect($argv[1], "$argv[2]:$argv[3]");
        sell($client);
    } catch (RedisClusterException | RedisException | Predis\PredisException $error) {
        report('error', ['detail' => $error->getMessage()]);
        // A timeout does not make phpredis fetch the slot map, so only a new client leaves a frozen node.
        $client = null;
    }
    usleep(PAUSE_US);
}

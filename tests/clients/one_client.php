<?php
// Sets each key that it reads, on one phpredis client, and prints OK or the exception.

declare(strict_types=1);

$client = new RedisCluster(null, ["$argv[1]:$argv[2]"], 2.0, 2.0, false, ['phpredis', 'none']);
while (($key = fgets(STDIN)) !== false) {
    try {
        echo $client->set(trim($key), 'set') ? 'OK' : 'false', "\n";
    } catch (RedisClusterException | RedisException $error) {
        echo $error->getMessage(), "\n";
    }
}

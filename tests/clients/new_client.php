<?php
// Makes a phpredis client from each list of seeds that it reads, and prints OK or the exception.

declare(strict_types=1);

while (($seeds = fgets(STDIN)) !== false) {
    try {
        new RedisCluster(null, explode(' ', trim($seeds)), 2.0, 2.0, false, ['phpredis', 'none']);
        echo "OK\n";
    } catch (RedisClusterException | RedisException $error) {
        echo $error->getMessage(), "\n";
    }
}

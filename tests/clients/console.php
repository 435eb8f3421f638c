<?php
// Runs each line that it reads as a method call on one phpredis client, which it keeps even after
// an exception. Prints the result as JSON, or "threw". Takes ADDRESS and USER.

declare(strict_types=1);

ini_set('display_errors', 'stderr');
error_reporting(E_ALL & ~E_WARNING);
$client = new RedisCluster(null, [$argv[1]], 2.0, 2.0, false, [$argv[2], 'none']);
while (($call = fgets(STDIN)) !== false) {
    try {
        echo json_encode(eval("return \$client->$call;")), "\n";
    } catch (RedisClusterException | RedisException) {
        echo "threw\n";
    }
}

// The seat-hold flow on Jedis, with one worker. See README.md.

import com.google.gson.Gson;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import redis.clients.jedis.ConnectionPoolConfig;
import redis.clients.jedis.DefaultJedisClientConfig;
import redis.clients.jedis.HostAndPort;
import redis.clients.jedis.JedisCluster;
import redis.clients.jedis.exceptions.JedisException;

public class Flow {
    static final int SHOWS = 64, SEATS = 32, HOLD_MS = 600_000, PAUSE_MS = 10, TIMEOUT_MS = 1500;
    static final Random RANDOM = new Random();
    static final Gson JSON = new Gson();

    static void report(Map<String, String> event) {
        System.out.println(JSON.toJson(event));
    }

    static void sell(JedisCluster client, String hold, String confirm) {
        var show = "%s{show:%d:%d}".formatted(System.getenv("TAG"), System.currentTimeMillis() / 1000, RANDOM.nextInt(SHOWS));
        int first = RANDOM.nextInt(SEATS);
        var seats = List.of(show + ":seat:" + first, show + ":seat:" + (first + 1)).subList(0, 1 + RANDOM.nextInt(2));
        var token = UUID.randomUUID().toString();
        if (client.eval(hold, seats, List.of(token, "" + HOLD_MS)).equals(0L)) {
            return;
        }
        seats.forEach(key -> report(Map.of("kind", "held", "key", key, "token", token)));
        var order = show + ":order:" + token;
        var keys = new ArrayList<>(List.of(order));
        keys.addAll(seats);
        client.eval(confirm, keys, List.of(token));
        var buyers = new ArrayList<>(client.mget(seats.toArray(String[]::new)));
        buyers.add(client.hget(order, "buyer"));
        if (!buyers.stream().allMatch(token::equals) || client.pttl(seats.get(0)) != -1) {
            report(Map.of("kind", "wrong", "detail", order + " reads back as " + buyers));
        }
        report(Map.of("kind", "sold", "key", order));
    }

    /** Takes the folder of the scripts, and then the host and port. */
    public static void main(String[] args) throws Exception {
        var hold = Files.readString(Path.of(args[0], "hold.lua"));
        var confirm = Files.readString(Path.of(args[0], "confirm.lua"));
        var input = new Thread(() -> new java.util.Scanner(System.in).hasNext());
        input.start();
        var seeds = Set.of(new HostAndPort(args[1], Integer.parseInt(args[2])));
        var config = DefaultJedisClientConfig.builder().timeoutMillis(TIMEOUT_MS).build();
        // With a short limit on retries, only this refresh makes it leave a frozen node.
        var refresh = Duration.ofMillis(500);
        try (var client = new JedisCluster(seeds, config, new ConnectionPoolConfig(), refresh, 5, Duration.ofSeconds(2))) {
            while (input.isAlive()) {
                Thread.sleep(PAUSE_MS);
                try {
                    sell(client, hold, confirm);
                } catch (JedisException error) {
                    report(Map.of("kind", "error", "detail", error.toString()));
                }
            }
        }
    }
}

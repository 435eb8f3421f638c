// Holds a seat through a gateway with TLS, on Jedis. Run it beside `cluster/`: java Hold.java HOST PORT

import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.util.UUID;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.TrustManagerFactory;
import redis.clients.jedis.DefaultJedisClientConfig;
import redis.clients.jedis.HostAndPort;
import redis.clients.jedis.JedisPooled;
import redis.clients.jedis.params.SetParams;

public class Hold {
    public static void main(String[] args) throws Exception {
        var store = KeyStore.getInstance(KeyStore.getDefaultType());
        store.load(null);
        try (var file = Files.newInputStream(Path.of("cluster/ca.pem"))) {
            for (var ca : CertificateFactory.getInstance("X.509").generateCertificates(file)) {
                store.setCertificateEntry("ca" + store.size(), ca);
            }
        }
        var trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
        trust.init(store);
        var tls = SSLContext.getInstance("TLS");
        tls.init(null, trust.getTrustManagers(), null);
        // Jedis checks the server's name only if it is told to.
        var names = new SSLParameters();
        names.setEndpointIdentificationAlgorithm("HTTPS");

        var config = DefaultJedisClientConfig.builder()
                .ssl(true).sslSocketFactory(tls.getSocketFactory()).sslParameters(names)
                .password(Files.readString(Path.of("cluster/password")).strip())
                .build();
        try (var client = new JedisPooled(new HostAndPort(args[0], Integer.parseInt(args[1])), config)) {
            var token = UUID.randomUUID().toString();
            var holder = client.setGet("{show:42}:seat:A1", token, new SetParams().nx().px(300_000));
            System.out.println(holder == null || holder.equals(token) ? "OK" : "taken");
        }
    }
}

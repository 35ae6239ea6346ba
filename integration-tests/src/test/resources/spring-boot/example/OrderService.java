package example;

import io.tidemark.client.SubscriptionRequest;
import io.tidemark.client.TidemarkClient;
import io.tidemark.protocol.StartPosition;
import java.nio.file.Path;
import java.time.Duration;
import org.springframework.boot.SpringApplication;
import org.springframework.boot.autoconfigure.EnableAutoConfiguration;

/** Starts a web server on the application's own Netty, and reads one order back. */
@EnableAutoConfiguration
public class OrderService {
  public static void main(String[] arguments) throws Exception {
    var request = SubscriptionRequest.builder().from(StartPosition.earliest()).build();
    try (var context =
            SpringApplication.run(
                OrderService.class, "--server.address=127.0.0.1", "--server.port=0");
        var client = TidemarkClient.connect(Path.of(arguments[0]));
        var orders = client.subscribe(request)) {
      while (true) {
        for (var event : orders.poll(Duration.ofSeconds(1))) {
          if (event.key() != null) {
            System.out.println("status " + client.readRow(event).getString("status"));
            System.out.println(io.netty.util.Version.identify().get("netty-common"));
            System.out.println(
                "epoll " + io.tidemark.shaded.io.netty.channel.epoll.Epoll.isAvailable());
            System.out.println(
                "BoringSSL " + io.tidemark.shaded.io.netty.handler.ssl.OpenSsl.isAvailable());
            return;
          }
        }
      }
    }
  }
}

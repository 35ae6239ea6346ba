import io.tidemark.client.EventHandler;
import io.tidemark.client.GroupOptions;
import io.tidemark.client.SubscriptionRequest;
import io.tidemark.client.TidemarkClient;
import io.tidemark.protocol.StartPosition;
import java.nio.file.Path;

/** Prints each changed order with one blocking read, as a group member with default options. */
public final class DefaultGroup {
  public static void main(String[] arguments) throws Exception {
    var request =
        SubscriptionRequest.builder().table("shop.orders").from(StartPosition.earliest()).build();
    try (var client = TidemarkClient.connect(Path.of(arguments[0]))) {
      EventHandler handler =
          event -> {
            if (event.key() != null) {
              System.out.println(client.readRow(event));
            }
          };
      client.joinGroup(GroupOptions.of("default-group"), request, handler).awaitTermination();
    }
  }
}

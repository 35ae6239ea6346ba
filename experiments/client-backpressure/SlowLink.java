import io.tidemark.client.ClientConfig;
import io.tidemark.protocol.HostPort;
import io.tidemark.it.injection.BandwidthLimit;
import io.tidemark.it.injection.TcpProxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * Puts all nodes behind one link, and writes a CONSUMER_CONFIG for run.sh. Prints the transferred
 * bytes when it is terminated. It needs integration-tests/target/test-classes on the class path.
 * Arguments: CLIENT_CONFIG OUTPUT_CONFIG FIRST_PORT BYTES_PER_SECOND.
 */
final class SlowLink {
  public static void main(String[] arguments) throws Exception {
    String configText = Files.readString(Path.of(arguments[0]));
    BandwidthLimit link = new BandwidthLimit(Long.parseLong(arguments[3]));
    List<TcpProxy> proxies = new ArrayList<>();
    for (ClientConfig.Shard shard : ClientConfig.load(Path.of(arguments[0])).shards()) {
      for (ClientConfig.Node node : shard.nodes()) {
        int port = Integer.parseInt(arguments[2]) + proxies.size();
        proxies.add(new TcpProxy(port, HostPort.parse(node.address()).resolve(), link));
        configText = configText.replace(node.address() + '"', "127.0.0.1:" + port + '"');
      }
    }
    Files.writeString(Path.of(arguments[1]), configText);
    Runnable printBytes =
        () -> System.out.println(proxies.stream().mapToLong(TcpProxy::getResponseBytes).sum());
    Runtime.getRuntime().addShutdownHook(new Thread(printBytes));
    Thread.currentThread().join();
  }
}

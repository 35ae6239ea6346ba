package io.tidemark.client;

import io.tidemark.client.internal.routing.NodeSelector;
import io.tidemark.client.internal.transport.Addresses;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.json.Json;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The contents of {@code client.json}: credentials and the addresses of all nodes. The constructors
 * reject invalid values with {@link IllegalArgumentException}. Immutable and thread-safe.
 *
 * @param apiKey the key for events and reads
 * @param adminKey the key for operator commands
 * @param mysql the application's MySQL account
 * @param caCertificate the PEM certificate that signs the nodes' certificates; null to use the
 *     JVM's trust store
 * @param shards every shard, in the order of their numbers
 * @param gateways if not empty, events and reads use these instead of the nodes
 */
public record ClientConfig(
    String apiKey,
    @Nullable String adminKey,
    @Nullable MysqlAccount mysql,
    @Nullable String caCertificate,
    List<Shard> shards,
    List<Gateway> gateways) {

  /** Validates the fields. A file may omit {@code gateways}. */
  public ClientConfig {
    checkPresent(apiKey, "api_key");
    shards = copyElements(shards, "shards");
    gateways =
        gateways == null || gateways.isEmpty() ? List.of() : copyElements(gateways, "gateways");
    for (int index = 0; index < shards.size(); index++) {
      if (shards.get(index).shard() != index) {
        throw new IllegalArgumentException(
            "shards[%d] has shard=%d; expected %d"
                .formatted(index, shards.get(index).shard(), index));
      }
    }
  }

  /**
   * Reads a {@code client.json} file.
   *
   * @throws IOException if the file is unreadable or invalid
   */
  public static ClientConfig load(Path file) throws IOException {
    return ClientConfigParser.parseFile(file);
  }

  /** Returns the text of a {@code client.json} file, secrets included. */
  public String toJson() {
    return Json.MAPPER.valueToTree(this).toPrettyString() + "\n";
  }

  /** Returns the nodes of {@code shard}, or throws {@link ErrorCode#UNKNOWN_SHARD}. */
  public List<Node> getNodes(int shard) {
    checkShard(shard, shards.size());
    return shards.get(shard).nodes();
  }

  /** Returns this configuration with another API key. */
  public ClientConfig withApiKey(String newApiKey) {
    return new ClientConfig(newApiKey, adminKey, mysql, caCertificate, shards, gateways);
  }

  /** Returns this configuration with other gateways; an empty list connects to the nodes. */
  public ClientConfig withGateways(List<Gateway> newGateways) {
    return new ClientConfig(apiKey, adminKey, mysql, caCertificate, shards, newGateways);
  }

  @Override
  public String toString() {
    return "ClientConfig[shards=" + shards + ", gateways=" + gateways + "]";
  }

  /** A MySQL account. Immutable and thread-safe. */
  public record MysqlAccount(String user, String password) {
    /** Validates the fields. */
    public MysqlAccount {
      checkPresent(user, "mysql.user");
      checkPresent(password, "mysql.password");
    }

    @Override
    public String toString() {
      return "MysqlAccount[user=" + user + "]";
    }
  }

  /** The copies of one shard. Immutable and thread-safe. */
  public record Shard(int shard, List<Node> nodes) {
    /** Validates the fields. */
    public Shard {
      nodes = copyElements(nodes, "nodes");
      if (nodes.size() > NodeSelector.MAX_NODE_COUNT) {
        throw new IllegalArgumentException(
            "shard " + shard + " has more than " + NodeSelector.MAX_NODE_COUNT + " nodes");
      }
    }
  }

  /**
   * The listeners of one node. Immutable and thread-safe.
   *
   * @param address {@code host:port} of the binary protocol, which uses TLS if {@code httpUrl} does
   * @param mysqlAddress {@code host:port} of the node's MySQL server
   */
  public record Node(String id, String address, String httpUrl, String mysqlAddress) {
    /** Validates the fields. */
    public Node {
      checkPresent(id, "id");
      checkAddress(address, "address");
      checkAddress(mysqlAddress, "mysql_address");
      checkPresent(httpUrl, "http_url");
      String scheme = URI.create(httpUrl).getScheme();
      if (!"http".equals(scheme) && !"https".equals(scheme)) {
        throw new IllegalArgumentException("http_url '" + httpUrl + "' is not an HTTP(S) URL");
      }
    }

    /** Returns whether the node's client listeners use TLS. */
    public boolean usesTls() {
      return httpUrl.startsWith("https:");
    }
  }

  /** A gateway's {@code host:port}, and whether it uses TLS. Immutable and thread-safe. */
  public record Gateway(String address, boolean tls) {
    /** Validates the fields. */
    public Gateway {
      checkAddress(address, "address");
    }
  }

  boolean usesTls() {
    return shards.stream().flatMap(shard -> shard.nodes().stream()).anyMatch(Node::usesTls);
  }

  boolean hasTlsGateway() {
    return gateways.stream().anyMatch(Gateway::tls);
  }

  static void checkShard(int shard, int shardCount) {
    if (shard < 0 || shard >= shardCount) {
      throw TidemarkException.of(
          ErrorCode.UNKNOWN_SHARD,
          "shard " + shard + " is not in the range 0 to " + (shardCount - 1));
    }
  }

  private static void checkAddress(String address, String field) {
    checkPresent(address, field);
    Addresses.parseAddress(address, field);
  }

  private static <T> List<T> copyElements(@Nullable List<T> elements, String field) {
    if (elements == null || elements.isEmpty()) {
      throw new IllegalArgumentException("field '" + field + "' is missing or empty");
    }
    elements.forEach(element -> checkPresent(element, field + "[]"));
    return List.copyOf(elements);
  }

  private static void checkPresent(@Nullable Object value, String field) {
    if (value == null) {
      throw new IllegalArgumentException("field '" + field + "' is missing");
    }
  }
}

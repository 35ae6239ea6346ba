package io.tidemark.client;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.tidemark.client.internal.routing.NodeSelector;
import io.tidemark.client.internal.transport.Addresses;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.Zones;
import io.tidemark.protocol.json.Json;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The contents of {@code client.json}: credentials, and the nodes from which a client learns the
 * cluster's topology. The constructors reject invalid values with {@link IllegalArgumentException}.
 * Immutable and thread-safe.
 *
 * @param apiKey the key for events and reads
 * @param adminKey the key for operator commands
 * @param mysql the application's MySQL account
 * @param caCertificate the PEM certificate that signs the nodes' certificates; null to use the
 *     JVM's trust store
 * @param shards the shards, in the order of their numbers; a client discovers later ones
 * @param gateways if not empty, events and reads use these instead of the registered gateways
 * @param zone the client's zone, or null; see {@link #resolveZone}
 * @param fixedAddresses whether the listed shards keep these addresses even if the topology has
 *     others, as a client behind a tunnel or proxy needs. Such a client uses no registered gateway
 * @param direct whether events and reads use the nodes even if gateways have registered
 */
public record ClientConfig(
    String apiKey,
    @Nullable String adminKey,
    @Nullable MysqlAccount mysql,
    @Nullable String caCertificate,
    List<Shard> shards,
    List<Gateway> gateways,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String zone,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean fixedAddresses,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean direct) {
  private static final String ZONE_VARIABLE = "TIDEMARK_ZONE";

  /** Validates the fields. A file may omit {@code gateways}. */
  public ClientConfig {
    checkPresent(apiKey, "api_key");
    if (zone != null) {
      Zones.checkName(zone);
    }
    shards = copyElements(shards, "shards");
    gateways =
        gateways == null || gateways.isEmpty() ? List.of() : copyElements(gateways, "gateways");
    checkShardNumbers(shards);
  }

  /** Creates a configuration without a zone, whose addresses are seeds. */
  public ClientConfig(
      String apiKey,
      @Nullable String adminKey,
      @Nullable MysqlAccount mysql,
      @Nullable String caCertificate,
      List<Shard> shards,
      List<Gateway> gateways) {
    this(apiKey, adminKey, mysql, caCertificate, shards, gateways, null, false, false);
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
    return new ClientConfig(
        newApiKey, adminKey, mysql, caCertificate, shards, gateways, zone, fixedAddresses, direct);
  }

  /** Returns this configuration with another key for operator requests. */
  public ClientConfig withAdminKey(@Nullable String newAdminKey) {
    return new ClientConfig(
        apiKey, newAdminKey, mysql, caCertificate, shards, gateways, zone, fixedAddresses, direct);
  }

  /** Returns this configuration with other gateways; an empty list uses the registered ones. */
  public ClientConfig withGateways(List<Gateway> newGateways) {
    return new ClientConfig(
        apiKey, adminKey, mysql, caCertificate, shards, newGateways, zone, fixedAddresses, direct);
  }

  /** Returns this configuration for a client that uses no gateway. */
  public ClientConfig withoutGateways() {
    return new ClientConfig(
        apiKey, adminKey, mysql, caCertificate, shards, List.of(), zone, fixedAddresses, true);
  }

  /** Returns this configuration with another {@link #zone}. */
  public ClientConfig withZone(@Nullable String newZone) {
    return new ClientConfig(
        apiKey, adminKey, mysql, caCertificate, shards, gateways, newZone, fixedAddresses, direct);
  }

  /** Returns this configuration with {@link #fixedAddresses} set. */
  public ClientConfig withFixedAddresses() {
    return new ClientConfig(
        apiKey, adminKey, mysql, caCertificate, shards, gateways, zone, true, direct);
  }

  /**
   * Returns this configuration with the shards of a topology. It keeps the shards that the topology
   * lacks and the nodes of a higher generation, and with {@link #fixedAddresses} all of its own.
   */
  public ClientConfig withDiscoveredShards(List<Shard> discoveredShards) {
    List<Shard> merged = ClientTopology.mergeShards(discoveredShards, shards);
    if (fixedAddresses) {
      shards.forEach(shard -> merged.set(shard.shard(), shard));
    }
    return new ClientConfig(
        apiKey, adminKey, mysql, caCertificate, merged, gateways, zone, fixedAddresses, direct);
  }

  /**
   * Returns the environment variable {@code TIDEMARK_ZONE} unless it is blank, or else {@link
   * #zone}.
   *
   * @throws IllegalArgumentException if the variable is not a valid zone name
   */
  public @Nullable String resolveZone() {
    return resolveZone(System.getenv());
  }

  @Nullable String resolveZone(Map<String, String> environment) {
    String value = environment.getOrDefault(ZONE_VARIABLE, "").strip();
    try {
      return value.isEmpty() ? zone : Zones.checkName(value);
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(ZONE_VARIABLE + ": " + e.getMessage(), e);
    }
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
   * @param zone the node's zone, or null
   * @param generation counts the machines that have had this id
   * @param isObserver whether it is a copy that does not vote, and never becomes the primary
   */
  public record Node(
      String id,
      String address,
      String httpUrl,
      String mysqlAddress,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String zone,
      int generation,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean isObserver) {

    /** Creates a voter. */
    public Node(
        String id,
        String address,
        String httpUrl,
        String mysqlAddress,
        @Nullable String zone,
        int generation) {
      this(id, address, httpUrl, mysqlAddress, zone, generation, false);
    }

    /** Creates a voter that has no zone and has never been replaced. */
    public Node(String id, String address, String httpUrl, String mysqlAddress) {
      this(id, address, httpUrl, mysqlAddress, null, 1);
    }

    /** Validates the fields. */
    public Node {
      checkPresent(id, "id");
      checkAddress(address, "address");
      checkAddress(mysqlAddress, "mysql_address");
      checkHttpUrl(httpUrl);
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

  boolean discoversGateways() {
    return !direct && !fixedAddresses;
  }

  boolean usesTls() {
    return shards.stream().flatMap(shard -> shard.nodes().stream()).anyMatch(Node::usesTls);
  }

  boolean hasTlsGateway() {
    return gateways.stream().anyMatch(Gateway::tls);
  }

  static void checkShardNumbers(List<Shard> shards) {
    for (int index = 0; index < shards.size(); index++) {
      if (shards.get(index).shard() != index) {
        throw new IllegalArgumentException(
            "shards[%d] has shard=%d; expected %d"
                .formatted(index, shards.get(index).shard(), index));
      }
    }
  }

  static void checkShard(int shard, int shardCount) {
    if (shard < 0 || shard >= shardCount) {
      throw TidemarkException.of(
          ErrorCode.UNKNOWN_SHARD,
          "shard " + shard + " is not in the range 0 to " + (shardCount - 1));
    }
  }

  static void checkHttpUrl(String httpUrl) {
    checkPresent(httpUrl, "http_url");
    String scheme = URI.create(httpUrl).getScheme();
    if (!"http".equals(scheme) && !"https".equals(scheme)) {
      throw new IllegalArgumentException("http_url '" + httpUrl + "' is not an HTTP(S) URL");
    }
  }

  static void checkAddress(String address, String field) {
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

  static void checkPresent(@Nullable Object value, String field) {
    if (value == null) {
      throw new IllegalArgumentException("field '" + field + "' is missing");
    }
  }
}

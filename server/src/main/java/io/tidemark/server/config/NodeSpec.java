package io.tidemark.server.config;

import io.netty.util.NetUtil;
import io.tidemark.client.ClientConfig;
import io.tidemark.mysql.control.MysqlAccounts;
import io.tidemark.protocol.HostPort;
import io.tidemark.protocol.Zones;
import java.nio.file.Path;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * One node's entry in the cluster configuration. Immutable.
 *
 * @param host the address that clients and peers connect to
 * @param bindHost the address that the listeners bind
 * @param dataDirectory all persistent state of the node, on its own machine
 * @param raftAddresses by peer id, the address that this node dials instead of the peer's own;
 *     between a voter and an observer, that of the HTTP listener
 * @param generation counts the machines that have had this id; peers accept only a certificate of
 *     this generation, which fences a replaced machine
 * @param zone the machine's failure domain, or null if the file names none
 * @param machine the name in the machine's certificate, if a move has given this id to a spare or
 *     an observer; otherwise null, and the certificate has the id and the generation
 */
public record NodeSpec(
    String id,
    int shard,
    String host,
    String bindHost,
    Ports ports,
    Path dataDirectory,
    Map<String, HostPort> raftAddresses,
    int generation,
    @Nullable String zone,
    @Nullable String machine) {
  public static final int FIRST_GENERATION = 1;

  /** The {@code shard} of a spare. */
  public static final int NO_SHARD = -1;

  private static final Pattern ID = Pattern.compile("[a-z0-9]([a-z0-9-]{0,61}[a-z0-9])?");
  private static final Pattern HOST_NAME =
      Pattern.compile("(?=.*[A-Za-z])[A-Za-z0-9]([A-Za-z0-9.-]{0,251}[A-Za-z0-9])?");

  public NodeSpec {
    checkId(id);
    checkHost(host);
    checkHost(bindHost);
    if (machine != null) {
      checkId(machine);
    }
    if (zone != null) {
      Zones.checkName(zone);
    }
    raftAddresses = Map.copyOf(raftAddresses);
  }

  /** Creates a node whose certificate has its id. */
  public NodeSpec(
      String id,
      int shard,
      String host,
      String bindHost,
      Ports ports,
      Path dataDirectory,
      Map<String, HostPort> raftAddresses,
      int generation,
      @Nullable String zone) {
    this(id, shard, host, bindHost, ports, dataDirectory, raftAddresses, generation, zone, null);
  }

  /** Creates a node that has no zone and has never been replaced. */
  public NodeSpec(
      String id,
      int shard,
      String host,
      String bindHost,
      Ports ports,
      Path dataDirectory,
      Map<String, HostPort> raftAddresses) {
    this(id, shard, host, bindHost, ports, dataDirectory, raftAddresses, FIRST_GENERATION, null);
  }

  /** Returns {@code id} if it is a valid node id, and throws otherwise. */
  public static String checkId(String id) {
    if (!ID.matcher(id).matches()) {
      throw new IllegalArgumentException(
          "node id '" + id + "' must be 1 to 63 lower-case letters, digits and inner hyphens");
    }
    return id;
  }

  /** Returns {@code host} if it is a host name or an IP address, and throws otherwise. */
  public static String checkHost(String host) {
    boolean isLiteral =
        NetUtil.isValidIpV4Address(host)
            || (NetUtil.isValidIpV6Address(host) && !host.startsWith("["));
    if (!isLiteral && !HOST_NAME.matcher(host).matches()) {
      throw new IllegalArgumentException(
          "expected a host name or an IP address without a port, found '" + host + "'");
    }
    return host;
  }

  /**
   * Returns {@code host} if it is an IP address or {@code localhost}, and otherwise the wildcard
   * address, because a machine often resolves its own name to a loopback address.
   */
  public static String getDefaultBindHost(String host) {
    boolean isLiteral = NetUtil.createByteArrayFromIpAddressString(host) != null;
    return isLiteral || HostPort.isLoopback(host) ? host : "0.0.0.0";
  }

  /**
   * Returns the name of this node's certificate, bundle and process, which a move does not change.
   */
  public String getMachineId() {
    return machine == null ? id : machine;
  }

  /** Returns the generation that this node's certificate states. */
  public int getCertificateGeneration() {
    return machine == null ? generation : FIRST_GENERATION;
  }

  /**
   * Returns the next generation of this voter, on the machine and with the data of {@code
   * observer}.
   */
  public NodeSpec moveTo(NodeSpec observer) {
    return new NodeSpec(
        id,
        shard,
        observer.host,
        observer.bindHost,
        observer.ports,
        observer.dataDirectory,
        Map.of(),
        generation + 1,
        observer.zone,
        observer.id);
  }

  public NodeSpec withShard(int newShard) {
    return new NodeSpec(
        id,
        newShard,
        host,
        bindHost,
        ports,
        dataDirectory,
        raftAddresses,
        generation,
        zone,
        machine);
  }

  /** Returns whether the HTTP and binary listeners use TLS, as they do everywhere off loopback. */
  public boolean usesClientTls() {
    return !HostPort.isLoopback(bindHost);
  }

  public HostPort getMysqlAddress() {
    return new HostPort(host, ports.mysql());
  }

  public HostPort getBinaryAddress() {
    return new HostPort(host, ports.binary());
  }

  /** Returns the address for binlog readers. Without a port of its own, it is on loopback. */
  public HostPort getBinlogAddress() {
    return selectBinlogAddress(host);
  }

  public HostPort getBinlogBindAddress() {
    return selectBinlogAddress(bindHost);
  }

  private HostPort selectBinlogAddress(String publicHost) {
    return ports.binlog() == 0
        ? new HostPort(MysqlAccounts.BINLOG_HOST, ports.feed())
        : new HostPort(publicHost, ports.binlog());
  }

  public String getHttpUrl() {
    return (usesClientTls() ? "https://" : "http://") + new HostPort(host, ports.http());
  }

  /** Returns the address at which this node dials the Raft listener of {@code peer}. */
  public HostPort getRaftAddressOf(NodeSpec peer) {
    return raftAddresses.getOrDefault(peer.id, new HostPort(peer.host, peer.ports.raft()));
  }

  public ClientConfig.Node toClientNode(boolean isObserver) {
    return new ClientConfig.Node(
        id,
        getBinaryAddress().toString(),
        getHttpUrl(),
        getMysqlAddress().toString(),
        zone,
        generation,
        isObserver);
  }

  public NodeSpec withHosts(String newHost, String newBindHost) {
    return new NodeSpec(
        id,
        shard,
        newHost,
        newBindHost,
        ports,
        dataDirectory,
        raftAddresses,
        generation,
        zone,
        machine);
  }

  public NodeSpec withRaftAddresses(Map<String, HostPort> newRaftAddresses) {
    return new NodeSpec(
        id,
        shard,
        host,
        bindHost,
        ports,
        dataDirectory,
        newRaftAddresses,
        generation,
        zone,
        machine);
  }

  public NodeSpec withDataDirectory(Path newDataDirectory) {
    return new NodeSpec(
        id,
        shard,
        host,
        bindHost,
        ports,
        newDataDirectory,
        raftAddresses,
        generation,
        zone,
        machine);
  }

  public NodeSpec withNextGeneration() {
    return new NodeSpec(
        id, shard, host, bindHost, ports, dataDirectory, raftAddresses, generation + 1, zone, null);
  }

  public NodeSpec withZone(@Nullable String newZone) {
    return new NodeSpec(
        id,
        shard,
        host,
        bindHost,
        ports,
        dataDirectory,
        raftAddresses,
        generation,
        newZone,
        machine);
  }
}

package io.tidemark.server.consensus.raft;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.server.consensus.NodeCapability;
import io.tidemark.server.log.store.LogFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Enables each capability that all nodes have reported, or that a peer has enabled. The enabled set
 * only grows, and is stored before it takes effect. Thread-safe.
 */
final class CapabilityNegotiator {
  /** Always in use. Peers and stored files of commit e2265c8d still list them. */
  private static final List<String> BASELINE_NAMES =
      List.of(
          "FORKS",
          "GROUP_ORIGINS",
          "KEY_MERGES",
          "PEER_SERVICES",
          "LOG_FORMAT_2",
          "QUARANTINE_REASONS");

  static final Set<String> SUPPORTED_NAMES =
      Stream.concat(
              BASELINE_NAMES.stream(), Stream.of(NodeCapability.values()).map(NodeCapability::name))
          .collect(Collectors.toUnmodifiableSet());

  private record PeerCapabilities(Set<String> supported, Set<String> enabled) {}

  private static final Logger LOGGER = LoggerFactory.getLogger(CapabilityNegotiator.class);

  private final Path file;
  private final int peerCount;
  private final Map<String, PeerCapabilities> capabilitiesByPeer = new ConcurrentHashMap<>();
  private volatile Set<String> enabledNames;

  /**
   * Reads the stored set.
   *
   * @throws IOException if it has a capability that this release lacks
   */
  CapabilityNegotiator(Path logDirectory, int peerCount) throws IOException {
    this.file = logDirectory.resolve("capabilities");
    this.peerCount = peerCount;
    ByteBuffer content = Files.isRegularFile(file) ? LogFiles.readEnvelope(file) : null;
    enabledNames =
        content == null ? Set.of() : Set.copyOf(UTF_8.decode(content).toString().lines().toList());
    if (!SUPPORTED_NAMES.containsAll(enabledNames)) {
      throw new IOException(
          file
              + " lists the capabilities "
              + enabledNames
              + ", but this release supports only "
              + SUPPORTED_NAMES
              + "; run the newer release");
    }
  }

  Set<String> getEnabledNames() {
    return enabledNames;
  }

  void recordPeer(String peerId, Set<String> supported, Set<String> enabled) {
    capabilitiesByPeer.put(peerId, new PeerCapabilities(supported, enabled));
  }

  /** Stores and enables what the reports permit, and returns whether the set grew. Blocks. */
  synchronized boolean enableAgreedCapabilities() throws IOException {
    Set<String> names = new TreeSet<>(enabledNames);
    if (!names.addAll(SUPPORTED_NAMES.stream().filter(this::isAgreed).toList())) {
      return false;
    }
    LogFiles.writeEnvelope(file, String.join("\n", names).getBytes(UTF_8));
    enabledNames = Set.copyOf(names);
    LOGGER.info("All nodes support the capabilities {}", names);
    return true;
  }

  private boolean isAgreed(String name) {
    Collection<PeerCapabilities> peers = capabilitiesByPeer.values();
    return peers.stream().filter(peer -> peer.supported().contains(name)).count() == peerCount
        || peers.stream().anyMatch(peer -> peer.enabled().contains(name));
  }
}

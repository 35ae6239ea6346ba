package io.tidemark.server.consensus.raft;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.server.log.store.LogFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CapabilityNegotiatorTest {
  private static final Set<String> NAMES = Set.of("PEER_SERVICES");
  private static final Set<String> UPGRADED_NAMES = Set.of("PEER_SERVICES", "FUTURE");

  @Test
  void enablesOnlyWhatAllNodesSupport(@TempDir Path directory) throws IOException {
    var negotiator = new CapabilityNegotiator(directory, 2);
    negotiator.recordPeer("b", UPGRADED_NAMES, Set.of());
    assertThat(negotiator.enableAgreedCapabilities()).isFalse();
    negotiator.recordPeer("c", Set.of(), Set.of());
    assertThat(negotiator.enableAgreedCapabilities()).isFalse();
    negotiator.recordPeer("c", UPGRADED_NAMES, Set.of());
    assertThat(negotiator.enableAgreedCapabilities()).isTrue();
    assertThat(new CapabilityNegotiator(directory, 2).getEnabledNames()).isEqualTo(NAMES);
  }

  @Test
  void rejectsTheDirectoryOfNewerRelease(@TempDir Path directory) throws IOException {
    LogFiles.writeEnvelope(directory.resolve("capabilities"), "FUTURE".getBytes(UTF_8));
    assertThatThrownBy(() -> new CapabilityNegotiator(directory, 2)).hasMessageContaining("FUTURE");
  }
}

package io.tidemark.server.consensus.raft;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.server.consensus.Capability;
import io.tidemark.server.log.store.LogFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CapabilityNegotiatorTest {
  private static final Set<String> NAMES = Set.of(Capability.PEER_SERVICES.name());
  private static final NodeDescription UPGRADED =
      new NodeDescription(Set.of(Capability.PEER_SERVICES.name(), "FUTURE"), Set.of(), Map.of());

  @Test
  void enablesOnlyWhatAllNodesSupport(@TempDir Path directory) throws IOException {
    var negotiator = new CapabilityNegotiator(directory, 2);
    negotiator.recordDescription("b", UPGRADED);
    assertThat(negotiator.enableAgreedCapabilities()).isFalse();
    negotiator.recordDescription("c", NodeDescription.EMPTY);
    assertThat(negotiator.enableAgreedCapabilities()).isFalse();
    negotiator.recordDescription("c", UPGRADED);
    assertThat(negotiator.enableAgreedCapabilities()).isTrue();
    assertThat(new CapabilityNegotiator(directory, 2).getEnabledNames()).isEqualTo(NAMES);
  }

  @Test
  void rejectsTheDirectoryOfNewerRelease(@TempDir Path directory) throws IOException {
    LogFiles.writeEnvelope(directory.resolve("capabilities"), "FUTURE".getBytes(UTF_8));
    assertThatThrownBy(() -> new CapabilityNegotiator(directory, 2)).hasMessageContaining("FUTURE");
  }
}

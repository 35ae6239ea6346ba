package io.tidemark.server.binary;

import static io.tidemark.server.read.TestShard.PRINCIPAL;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.Token;
import io.tidemark.protocol.wire.MultiReadCodec.MultiRead;
import io.tidemark.server.read.TestShard;
import io.tidemark.server.security.Principal;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class SharedMissesTest {
  private static final MultiRead READ = createRead(1, 1, 1);
  private static final long WINDOW_NS = TimeUnit.MILLISECONDS.toNanos(SharedMisses.JOIN_WINDOW_MS);

  private final SharedMisses<Integer> misses = new SharedMisses<>();
  private final SharedMisses.Miss<Integer> miss = misses.addMiss(PRINCIPAL, READ, 0, 0);

  @Test
  void joinsOnlyAnEqualRequestOfTheSameApiKeyWithinTheWindow() {
    // These requests include ones with the same slot.
    for (int other = 2; other < 2000; other++) {
      for (MultiRead read :
          List.of(createRead(other, 1, 1), createRead(1, other, 1), createRead(1, 1, other))) {
        assertThat(misses.tryJoinMiss(PRINCIPAL, read, -1, 0)).isFalse();
      }
    }
    assertThat(misses.tryJoinMiss(new Principal("other", List.of("*"), false), READ, -1, 0))
        .isFalse();
    assertThat(misses.tryJoinMiss(PRINCIPAL, READ, -1, WINDOW_NS)).isFalse();
    assertThat(misses.tryJoinMiss(PRINCIPAL, createRead(1, 1, 1), 1, WINDOW_NS - 1)).isTrue();

    assertThat(misses.removeMiss(miss)).containsExactly(0, 1);
    assertThat(misses.tryJoinMiss(PRINCIPAL, READ, -1, 0)).isFalse();
  }

  @Test
  void limitsJoinedRequestsUntilTheirMissIsRemoved() {
    for (int count = 0; count < SharedMisses.MAX_JOINED_COUNT; count++) {
      assertThat(misses.tryJoinMiss(PRINCIPAL, READ, count, 0)).isTrue();
    }
    SharedMisses.Miss<Integer> replacement = misses.addMiss(PRINCIPAL, READ, 0, 0);
    assertThat(misses.tryJoinMiss(PRINCIPAL, READ, -1, 0)).isFalse();

    misses.removeMiss(miss);

    assertThat(misses.tryJoinMiss(PRINCIPAL, READ, 1, 0)).isTrue();
    assertThat(misses.removeMiss(replacement)).containsExactly(0, 1);
  }

  private static MultiRead createRead(long position, int timeoutMs, long rowId) {
    return new MultiRead(
        Token.endOf(1, 0, position),
        timeoutMs,
        TestShard.createRequests(TestShard.createKeys(rowId)));
  }
}

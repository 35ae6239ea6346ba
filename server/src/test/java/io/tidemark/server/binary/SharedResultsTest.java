package io.tidemark.server.binary;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.mysql.catalog.CachePolicy;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.row.Row;
import io.tidemark.protocol.wire.MultiReadCodec;
import io.tidemark.server.cache.RowSet;
import io.tidemark.server.read.TestShard;
import java.util.List;
import org.junit.jupiter.api.Test;

class SharedResultsTest {
  @Test
  void answersOnlyAnEqualRequestWithinTheLifetime() {
    SharedResults shared = new SharedResults();
    shared.offerResults(createRead(1, 1, 1, 1), createResults("a"), 0);

    assertThat(shared.findResult(createRead(1, 1, 1, 1), 1).position()).isEqualTo(5);
    assertThat(shared.findResult(createRead(1, 1, 1, 1), SharedResults.LIFETIME_NS)).isNull();
    // These requests include ones with the same slot.
    for (int other = 2; other < 2000; other++) {
      assertThat(shared.findResult(createRead(other, 1, 1, 1), 1)).isNull();
      assertThat(shared.findResult(createRead(1, other, 1, 1), 1)).isNull();
      assertThat(shared.findResult(createRead(1, 1, other, 1), 1)).isNull();
      assertThat(shared.findResult(createRead(1, 1, 1, other), 1)).isNull();
    }
  }

  @Test
  void retainsNoLargeResult() {
    SharedResults shared = new SharedResults();
    shared.offerResults(createRead(1, 1, 1, 1), createResults("x".repeat(5000)), 0);

    assertThat(shared.findResult(createRead(1, 1, 1, 1), 1)).isNull();
  }

  private static MultiReadCodec.MultiRead createRead(
      long historyId, int shard, long position, long id) {
    return new MultiReadCodec.MultiRead(
        Token.endOf(historyId, shard, position),
        0,
        TestShard.createRequests(TestShard.createKeys(id)));
  }

  private static List<RowSet> createResults(String value) {
    Row[] rows = {Row.of(TestShard.SCHEMA, 1L, value)};
    return List.of(new RowSet(TestShard.SCHEMA, CachePolicy.NONE, rows, 5));
  }
}

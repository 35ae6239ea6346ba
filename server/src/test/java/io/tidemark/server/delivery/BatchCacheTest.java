package io.tidemark.server.delivery;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.Token;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;

class BatchCacheTest {
  private static final int CAPACITY_BYTES = 10_000;

  @RepeatedTest(5)
  void findsOnlyRetainedBatchesThatCoverTheToken(RepetitionInfo repetition) {
    Random random = new Random(repetition.getCurrentRepetition());
    Map<EncodedBatch, Token> startTokens = new HashMap<>();
    var cache =
        new BatchCache(CAPACITY_BYTES, batch -> assertThat(startTokens.remove(batch)).isNotNull());
    BatchCache.Cursor cursor = cache.openCursor(EventFormat.BINARY);
    for (int step = 0; step < 5000; step++) {
      Token token = Token.endOf(random.nextInt(1, 3), 0, random.nextInt(50));
      EncodedBatch found = cursor.findBatch(token);
      if (found != null) {
        assertThat(startTokens.get(found)).isLessThanOrEqualTo(token);
        assertThat(found.getEndToken()).isGreaterThan(token);
        assertThat(found.getEndToken().historyId()).isEqualTo(token.historyId());
      } else {
        Token endToken = Token.endOf(token.historyId(), 0, token.position() + random.nextInt(1, 3));
        EncodedBatch batch = BatchEncoder.encode(List.of(), endToken, EventFormat.BINARY);
        startTokens.put(batch, token);
        cache.addBatch(token, EventFormat.BINARY, batch);
        assertThat(cursor.findBatch(token)).isSameAs(batch);
      }
      assertThat(cache.getRetainedBytes()).isLessThanOrEqualTo(CAPACITY_BYTES);
    }
  }
}

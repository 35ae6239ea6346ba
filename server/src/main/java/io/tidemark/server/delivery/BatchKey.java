package io.tidemark.server.delivery;

import io.tidemark.protocol.Token;

/** Identifies the batch that follows {@code afterToken}. Immutable and thread-safe. */
record BatchKey(Token afterToken, EventFormat format) {
  long getFirstPosition() {
    return LogEventReader.getNextPosition(afterToken);
  }

  BatchKey moveAfter(long position) {
    return new BatchKey(Token.endOf(afterToken.historyId(), afterToken.shard(), position), format);
  }

  BatchKey moveAfter(EncodedBatch batch) {
    return new BatchKey(batch.getEndToken(), format);
  }

  BatchKey toBinary() {
    return new BatchKey(afterToken, EventFormat.BINARY);
  }
}

package io.tidemark.testkit.load;

import io.tidemark.client.TidemarkClient;
import io.tidemark.protocol.MultiReadResult;
import io.tidemark.protocol.ReadResult;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.row.Key;
import io.tidemark.protocol.row.TableName;
import io.tidemark.protocol.wire.ReadRequest;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Sends a consumer's reads. Their futures complete on the thread that handles its events. */
interface RowReader {
  CompletableFuture<ReadResult> readAsync(Token token, TableName table, List<Key> keys);

  CompletableFuture<MultiReadResult> readAsync(Token token, List<ReadRequest> reads);

  /** The reader of a consumer that runs on the I/O thread of {@code client}. */
  record Direct(TidemarkClient client) implements RowReader {
    @Override
    public CompletableFuture<ReadResult> readAsync(Token token, TableName table, List<Key> keys) {
      return client.readAsync(token, table, keys);
    }

    @Override
    public CompletableFuture<MultiReadResult> readAsync(Token token, List<ReadRequest> reads) {
      return client.readAsync(token, reads);
    }
  }
}

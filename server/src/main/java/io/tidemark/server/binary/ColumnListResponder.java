package io.tidemark.server.binary;

import io.tidemark.mysql.catalog.CachePolicy;
import io.tidemark.protocol.MultiReadResult;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.row.Row;
import io.tidemark.protocol.wire.FrameType;
import io.tidemark.protocol.wire.Frames;
import io.tidemark.protocol.wire.Message;
import io.tidemark.protocol.wire.MultiReadCodec;
import io.tidemark.protocol.wire.ReadRequest;
import io.tidemark.server.cache.RowSet;
import io.tidemark.server.security.Principal;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * Answers the reads of an API key with column lists. They bypass the paths that send cached bytes
 * or share results between connections. Confined to its event loop.
 */
record ColumnListResponder(
    ClientConnection connection, ConnectionGroup group, Principal principal) {

  /** Answers now or later, or throws if the read is not admitted. */
  void answerRead(int id, byte frameType, MultiReadCodec.MultiRead read) {
    group.context.admission().getUsage(principal).admitRead(ReadRequest.countKeys(read.requests()));
    CompletableFuture<MultiReadResult> future =
        group
            .createReads(read.token().shard())
            .read(
                principal,
                read.token(),
                ReadRequest.removeColumns(read.requests()),
                read.timeoutMs());
    Executor executor = future.isDone() ? Runnable::run : group::executeTask;
    future.whenCompleteAsync(
        (result, failure) -> {
          try {
            if (failure == null) {
              sendResult(id, frameType, read, result);
            } else {
              connection.sendFailure(id, failure);
            }
          } catch (RuntimeException e) {
            connection.sendFailure(id, e);
          }
        },
        executor);
  }

  private void sendResult(
      int id, byte frameType, MultiReadCodec.MultiRead read, MultiReadResult result) {
    Token token = result.token();
    List<RowSet> allowedRows =
        result.results().stream()
            .map(
                rows ->
                    new RowSet(
                        rows.schema(),
                        CachePolicy.NONE,
                        rows.rows().toArray(new Row[0]),
                        token.position()))
            .toList();
    List<RowSet> results =
        ProjectedRows.projectResults(read.requests(), allowedRows, group.context.memory());
    if (frameType == FrameType.MULTI_READ) {
      connection.sendResults(
          id, token.historyId(), results, Collections.nCopies(results.size(), HeldRows.NONE));
      return;
    }
    if (read.token().historyId() != token.historyId()) {
      // A READ_RESULT has no history id, so this notice gives that of its position.
      connection.sendMessage(new Message.WaitResult(Frames.CONNECTION_ID, token, ""));
    }
    connection.sendRows(id, results.get(0), HeldRows.NONE);
  }
}

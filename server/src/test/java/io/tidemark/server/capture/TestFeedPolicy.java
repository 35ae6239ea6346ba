package io.tidemark.server.capture;

import io.tidemark.mysql.binlog.rewrite.QuarantineCause;
import io.tidemark.protocol.row.TableName;
import io.tidemark.server.apply.FeedMode;
import io.tidemark.server.apply.FeedPolicy;
import io.tidemark.server.log.LoggedTransaction;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Records quarantine causes, and feeds in the mode that a test sets. Thread-safe. */
final class TestFeedPolicy implements FeedPolicy {
  final Map<TableName, QuarantineCause> causes = new ConcurrentHashMap<>();
  volatile FeedMode mode = FeedMode.STRICT;

  @Override
  public FeedMode chooseMode(
      LoggedTransaction transaction, Map<TableName, QuarantineCause> newCauses) {
    causes.putAll(newCauses);
    return mode;
  }
}

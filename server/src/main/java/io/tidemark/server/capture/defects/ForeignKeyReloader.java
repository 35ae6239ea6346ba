package io.tidemark.server.capture.defects;

import com.mysql.cj.exceptions.MysqlErrorNumbers;
import io.tidemark.mysql.ddl.DdlStatement;
import io.tidemark.protocol.row.TableName;
import io.tidemark.server.capture.inspection.BackgroundSession;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Restores the foreign keys that InnoDB ignores after one statement has rebuilt and renamed their
 * parent. It logs an ALTER TABLE without effect for each child, which makes every server load that
 * child's foreign keys again. Not thread-safe.
 */
public final class ForeignKeyReloader {
  private static final Logger LOGGER = LoggerFactory.getLogger(ForeignKeyReloader.class);

  /** InnoDB ignores the option. Without one, MySQL would not pass the statement to InnoDB. */
  private static final String CLAUSES = " INSERT_METHOD = NO, ALGORITHM = INPLACE";

  /** A waiting ALTER TABLE blocks the table's other statements. */
  private static final String SESSION_SQL = "SET lock_wait_timeout = 1, sql_mode = ''";

  private static final Duration RETRY_INTERVAL = Duration.ofSeconds(10);

  private final BackgroundSession session;
  private CompletableFuture<Boolean> attempt = CompletableFuture.completedFuture(true);

  public ForeignKeyReloader(BackgroundSession session) {
    this.session = session;
  }

  public static boolean isReload(DdlStatement statement) {
    return statement.getTables().size() == 1
        && statement.getQuery().decodeStatement().equals(formatSql(statement.getTables().get(0)));
  }

  /** Starts an attempt, unless one is running or has failed within the retry interval. */
  public void reloadChildren(Set<TableName> children) {
    if (!children.isEmpty() && attempt.isDone()) {
      attempt = startAttempt(children);
    }
  }

  /**
   * Repeats itself after a lock timeout. Another error can mean that {@code children} is outdated.
   */
  private CompletableFuture<Boolean> startAttempt(Set<TableName> children) {
    return session
        .submitQuery(connection -> alterTables(connection, children))
        .exceptionallyCompose(
            error -> {
              LOGGER.warn("Cannot reload the foreign keys of {}: {}", children, error.getMessage());
              var delay =
                  new CompletableFuture<Boolean>()
                      .completeOnTimeout(false, RETRY_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
              return error.getCause() instanceof SQLException cause
                      && cause.getErrorCode() == MysqlErrorNumbers.ER_LOCK_WAIT_TIMEOUT
                  ? delay.thenCompose(unused -> startAttempt(children))
                  : delay;
            });
  }

  /** Returns false during a promotion or step-down, when only the node's account can write. */
  private static boolean alterTables(Connection connection, Set<TableName> tables)
      throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.setEscapeProcessing(false);
      try (ResultSet result = statement.executeQuery("SELECT @@read_only")) {
        if (!result.next() || result.getBoolean(1)) {
          return false;
        }
      }
      statement.execute(SESSION_SQL);
      for (TableName table : tables) {
        statement.execute(formatSql(table));
      }
      return true;
    }
  }

  private static String formatSql(TableName table) {
    return "ALTER TABLE " + table.toSql() + CLAUSES;
  }
}

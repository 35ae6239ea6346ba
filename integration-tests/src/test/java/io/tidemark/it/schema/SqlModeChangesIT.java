package io.tidemark.it.schema;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.client.Subscription;
import io.tidemark.client.SubscriptionRequest;
import io.tidemark.client.TidemarkClient;
import io.tidemark.it.support.TestCluster;
import io.tidemark.mysql.testing.RandomValues;
import io.tidemark.protocol.ChangeEvent;
import io.tidemark.protocol.NodeStatus;
import io.tidemark.protocol.StartPosition;
import io.tidemark.protocol.Token;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Changes {@code sql_mode} inside transactions, and compares events, reads and all copies. */
@Timeout(600)
class SqlModeChangesIT {
  private static final int TRANSACTION_COUNT = 24;
  private static final String PADDING_MODE = "PAD_CHAR_TO_FULL_LENGTH";
  private static final String TRUNCATION_MODE = "TIME_TRUNCATE_FRACTIONAL";

  @Test
  void acknowledgesOnlyTransactionsThatEveryCopyStoresEqually() throws Exception {
    try (TestCluster cluster = TestCluster.builder().nodeJavaOptions("-Xmx256m").start();
        TidemarkClient client = cluster.connectClient()) {
      cluster.executeSql(
          0,
          "CREATE DATABASE shop",
          """
          CREATE TABLE shop.t (id SERIAL, code CHAR(3), at DATETIME(3), body LONGTEXT,
            label VARCHAR(40) AS (CONCAT_WS('-', LOWER(code), MD5(body))) STORED,
            whole_second DATETIME AS (at) STORED, day DATE AS (DATE(at)) STORED)
          """,
          "INSERT INTO shop.t SET code = 'A', body = REPEAT('x', 32 << 20)",
          "UPDATE shop.t SET code = 'B'",
          "DELETE FROM shop.t");
      Token start = cluster.getCommitToken(client, 0);
      RandomValues random = new RandomValues(Long.getLong("tidemark.firstSeed", 0));
      int committedCount = 0;
      for (int index = 0; index < TRANSACTION_COUNT; index++) {
        committedCount += runTransaction(cluster, random) ? 1 : 0;
      }
      assertThat(committedCount).isBetween(1, TRANSACTION_COUNT - 1);

      ShardMirror mirror = consumeEvents(client, start, 2 * committedCount);
      cluster.waitUntilHealthy();
      for (NodeStatus node : cluster.getStatuses()) {
        new CopyVerifier(cluster, node, cluster.getCommitToken(client, 0)).assertEqualTo(mirror);
      }
    }
  }

  /** Inserts two rows, and returns whether the transaction has committed. */
  private static boolean runTransaction(TestCluster cluster, RandomValues random) throws Exception {
    String firstMode = random.chooseFrom("DEFAULT", PADDING_MODE, TRUNCATION_MODE);
    String secondMode = random.chooseFrom("DEFAULT", PADDING_MODE, TRUNCATION_MODE);
    boolean isShort = random.nextChance(5);
    boolean roundsUp = random.nextChance(5);
    String insert =
        "INSERT INTO shop.t SET code = '%s', at = '2027-01-02 03:04:05.%d'"
            .formatted(isShort ? "A" : "ABC", roundsUp ? 9 : 1);
    String[] script = {
      "SET sql_mode = " + firstMode,
      "BEGIN",
      insert,
      "SET sql_mode = " + secondMode,
      insert,
      "COMMIT"
    };
    boolean diverges =
        (isShort && firstMode.equals(PADDING_MODE) != secondMode.equals(PADDING_MODE))
            || (roundsUp
                && firstMode.equals(TRUNCATION_MODE) != secondMode.equals(TRUNCATION_MODE));
    if (!diverges) {
      cluster.executeSql(0, script);
      return true;
    }
    Path logFile = cluster.getLogFile(cluster.waitForPrimary(0).id());
    int logOffset = Files.readString(logFile).length();
    assertThatThrownBy(() -> cluster.executeSql(0, script)).isInstanceOf(SQLException.class);
    cluster.waitUntil(
        "the former primary logs the cause",
        () -> Files.readString(logFile).indexOf("under the sql_mode", logOffset) >= 0);
    cluster.waitUntilHealthy();
    return false;
  }

  private static ShardMirror consumeEvents(TidemarkClient client, Token start, int eventCount)
      throws Exception {
    ShardMirror mirror = new ShardMirror(client);
    try (Subscription subscription =
        client.subscribe(SubscriptionRequest.builder().from(StartPosition.after(start)).build())) {
      int remainingCount = eventCount;
      while (remainingCount > 0) {
        for (ChangeEvent event : subscription.pollBatch(TestCluster.TIMEOUT).events()) {
          mirror.applyEvent(event);
          remainingCount--;
        }
      }
    }
    return mirror;
  }
}

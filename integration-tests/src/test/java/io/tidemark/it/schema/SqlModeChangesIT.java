package io.tidemark.it.schema;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.client.Subscription;
import io.tidemark.client.SubscriptionRequest;
import io.tidemark.client.TidemarkClient;
import io.tidemark.it.support.TestCluster;
import io.tidemark.mysql.testing.RandomValues;
import io.tidemark.protocol.ChangeEvent;
import io.tidemark.protocol.NodeStatus;
import io.tidemark.protocol.StartPosition;
import io.tidemark.protocol.Token;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Changes {@code sql_mode} inside transactions, and compares events, reads and all copies. */
@Timeout(600)
class SqlModeChangesIT {
  private static final int TRANSACTION_COUNT = 24;
  private static final String PADDING_MODE = "PAD_CHAR_TO_FULL_LENGTH";
  private static final String TRUNCATION_MODE = "TIME_TRUNCATE_FRACTIONAL";

  @Test
  void everyCopyStoresTheValuesOfThePrimary() throws Exception {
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
      List<String> nodes = cluster.describeNodes();

      for (int index = 0; index < TRANSACTION_COUNT; index++) {
        runTransaction(cluster, random);
      }

      ShardMirror mirror = consumeEvents(client, start, 2 * TRANSACTION_COUNT);
      assertThat(cluster.describeNodes()).as("no failover or restart").isEqualTo(nodes);
      for (NodeStatus node : cluster.getStatuses()) {
        new CopyVerifier(cluster, node, cluster.getCommitToken(client, 0)).assertEqualTo(mirror);
      }
    }
  }

  /** Inserts two rows, each under a random mode. */
  private static void runTransaction(TestCluster cluster, RandomValues random) throws Exception {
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
    cluster.executeSql(0, script);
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

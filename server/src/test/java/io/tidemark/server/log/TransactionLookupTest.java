package io.tidemark.server.log;

import static io.tidemark.server.log.TestTransactions.createTransaction;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.mysql.binlog.BinlogTransaction;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TransactionLookupTest {
  private static final LogSettings SETTINGS =
      new LogSettings(200_000, Long.MAX_VALUE, Duration.ofDays(1), 20_000);

  private final Random random = new Random(20270110);
  private final Set<Long> chunkedPositions = new HashSet<>();

  @TempDir Path directory;

  @Test
  void readsEachUnchunkedTransactionWhileTheLogGrows() throws IOException {
    try (TestLog log = new TestLog(directory, SETTINGS)) {
      log.appendPayload(EntryCodec.encodeGenesis(TestTransactions.GENESIS));
      TransactionLookup lookup = log.getLog().createLookup(10_000);
      for (int round = 0; round < 4; round++) {
        appendTransactions(log, 700);
        List<Long> positions =
            new ArrayList<>(
                LongStream.rangeClosed(1, log.getLog().getLastPosition()).boxed().toList());
        Collections.shuffle(positions, random);
        try (TransactionLookup.Session session = lookup.openSession()) {
          for (long position : positions) {
            LoggedTransaction transaction = session.readTransaction(position);
            assertThat(transaction == null).isEqualTo(chunkedPositions.contains(position));
            if (transaction != null) {
              assertThat(transaction.getPosition()).isEqualTo(position);
              assertThat(transaction.getGtid().number()).isEqualTo(position);
              TestTransactions.verifyContent(transaction);
            }
          }
        }
      }
    }
  }

  @Test
  void leavesPositionsBeyondItsCapacityToCursors() throws IOException {
    try (TestLog log = new TestLog(directory, SETTINGS)) {
      log.appendPayload(EntryCodec.encodeGenesis(TestTransactions.GENESIS));
      appendTransactions(log, 3_500);

      try (TransactionLookup.Session session = log.getLog().createLookup(1_000).openSession()) {
        assertThat(LongStream.rangeClosed(1, 2_000).mapToObj(session::readTransaction))
            .containsOnlyNulls();
        assertThat(LongStream.range(2_500, 3_500).filter(each -> !chunkedPositions.contains(each)))
            .allMatch(position -> session.readTransaction(position) != null);
      }
    }
  }

  private void appendTransactions(TestLog log, int count) throws IOException {
    long lastPosition = log.getLog().getLastPosition() + count;
    while (log.getLog().getLastPosition() < lastPosition) {
      long position = log.getLog().getLastPosition() + 1;
      if (random.nextInt(50) == 0) {
        log.appendInChunks(createTransaction(position, 500), 200);
        chunkedPositions.add(position);
        log.runMaintenance(0);
      } else {
        List<BinlogTransaction> group =
            LongStream.range(position, position + 1 + random.nextInt(4))
                .mapToObj(number -> createTransaction(number, 20 + random.nextInt(400)))
                .toList();
        log.appendPayload(EntryCodec.encodeTransactions(group));
      }
    }
    log.runMaintenance(0);
    log.appendCommand();
  }
}

package io.tidemark.mysql.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.mysql.binlog.BinlogEventReader;
import io.tidemark.mysql.binlog.BinlogFormatException;
import io.tidemark.mysql.binlog.EventStream;
import io.tidemark.mysql.binlog.RowEventListener;
import io.tidemark.mysql.binlog.TransactionMetadata;
import io.tidemark.mysql.binlog.TransactionScanner;
import io.tidemark.mysql.binlog.UnsupportedTransactionException;
import io.tidemark.mysql.control.AdminSession;
import io.tidemark.mysql.gtid.GtidSet;
import io.tidemark.mysql.testing.TestMysqlServer;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Tests the dump client, and the behavior of MySQL on which fencing and the gates rely. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class DumpClientIT {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static final Duration BLOCKED_DURATION = Duration.ofMillis(200);
  private static final String INSERT = "INSERT INTO shop.orders VALUES (1, 1)";
  private static TestMysqlServer server;

  private final ByteArrayOutputStream transactionBytes = new ByteArrayOutputStream();
  private DumpClient dump;

  @BeforeAll
  static void startServer() throws Exception {
    // With the default of 0, a prepared transaction survives a crash only after a background flush.
    server =
        TestMysqlServer.start(
            Map.of("disabled_storage_engines", "", "innodb_flush_log_at_trx_commit", "1"));
    server.execute(
        "CREATE DATABASE shop",
        "CREATE TABLE shop.orders (id INT PRIMARY KEY, amount INT)",
        "SET gtid_next = 'AUTOMATIC:tag'",
        "CREATE TABLE shop.legacy (id INT) ENGINE = MyISAM");
  }

  @AfterAll
  static void stopServer() throws IOException {
    server.close();
  }

  @BeforeEach
  void attachAcknowledger() throws Exception {
    server.getAdmin().allowWrites();
    server.execute("SET GLOBAL binlog_row_metadata = FULL", "DELETE FROM shop.orders");
    server.getAdmin().enableSemiSync();
    dump = openDump(1, server.getAdmin().readExecutedGtids());
  }

  @AfterEach
  void detachAcknowledger() throws SQLException {
    dump.close();
    server.getAdmin().disableSemiSync();
  }

  @Test
  void transactionIsSentBeforeItIsVisibleAndCommitsOnlyWhenAcknowledged() throws Exception {
    Future<?> commit = startWrite(INSERT);
    TransactionMetadata info = readTransaction();

    assertIsWaiting(commit);
    assertThat(server.getAdmin().readExecutedGtids().contains(info.gtid())).isFalse();
    assertThat(info.sizeBytes()).isEqualTo(transactionBytes.size());
    BinlogOffset end = dump.getOffset();
    dump.acknowledge(new BinlogOffset(end.fileName(), end.offsetBytes() - 1));
    assertIsWaiting(commit);

    dump.acknowledge(end);
    commit.get();
    assertThat(countOrders()).isOne();
  }

  @Test
  void acknowledgmentCoversEarlierTransactions() throws Exception {
    Future<?> first = startWrite(INSERT);
    readTransaction();
    Future<?> second = startWrite("INSERT INTO shop.orders VALUES (2, 2)");
    readTransaction();
    dump.acknowledge(dump.getOffset());
    first.get();
    second.get();
    assertThat(countOrders()).isEqualTo(2);
  }

  @Test
  void secondAcknowledgerReleasesCommitsButApplicationAccountCannotBeOne() throws Exception {
    Future<?> commit = startWrite(INSERT);
    readTransaction();
    assertThatThrownBy(
            () ->
                DumpClient.open(
                    server.getApplicationEndpoint().openConnection(), 2, GtidSet.EMPTY, true))
        .hasMessageContaining("REPLICATION SLAVE");
    assertIsWaiting(commit);

    try (DumpClient second = openDump(2, server.getAdmin().readExecutedGtids())) {
      second.acknowledge(dump.getOffset());
      commit.get();
    }
    assertThat(countOrders()).isOne();
  }

  @Test
  void disablingSemiSyncConfirmsAWaitingCommit() throws Exception {
    Future<?> commit = startWrite(INSERT);
    readTransaction();
    server.getAdmin().disableSemiSync();
    commit.get();
    assertThat(countOrders()).isOne();
  }

  @Test
  void offlineModePreventsTheConfirmationAndReadOnlyWaitsForTheCommit() throws Exception {
    Future<?> commit = startWrite(INSERT);
    readTransaction();

    server.getAdmin().setOffline(true, TIMEOUT);
    assertThatThrownBy(commit::get).hasCauseInstanceOf(SQLException.class);
    assertThatThrownBy(
            () -> server.execute("SET lock_wait_timeout = 1", "SET GLOBAL super_read_only = ON"))
        .hasMessageContaining("Lock wait timeout");
    assertThat(countOrders()).isZero();
  }

  @Test
  void crashRecoveryCommitsAnUnacknowledgedTransaction() throws Exception {
    startWrite(INSERT);
    readTransaction();
    // Otherwise the prepare reaches the redo log file only with the next periodic flush.
    server.execute("FLUSH NO_WRITE_TO_BINLOG ENGINE LOGS");
    server.restartFenced();
    assertThat(countOrders()).isOne();
  }

  @Test
  void preparedRowsAreInvisibleAlthoughTheirGtidIsExecuted() throws Exception {
    server.getAdmin().disableSemiSync();
    server.execute("XA START 'x'", INSERT, "XA END 'x'", "XA PREPARE 'x'");
    assertThat(server.getAdmin().readExecutedGtids().contains(readTransaction().gtid())).isTrue();
    assertThat(countOrders()).isZero();
    server.execute("XA ROLLBACK 'x'");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "SET binlog_format = STATEMENT; DELETE FROM shop.orders | binlog_format",
        "SET binlog_row_image = MINIMAL; DELETE FROM shop.orders | binlog_row_image",
        "SET binlog_row_image = MINIMAL, binlog_transaction_compression = ON; UPDATE shop.orders SET amount = 2 | binlog_row_image",
        "SET GLOBAL binlog_row_metadata = MINIMAL; DELETE FROM shop.orders | binlog_row_metadata",
        "INSERT INTO shop.legacy VALUES (1) | InnoDB"
      })
  void refusesTransactionsThatGiveNoCorrectEvents(String statements, String expectedReason)
      throws Exception {
    server.getAdmin().disableSemiSync();
    server.execute((INSERT + ";" + statements).split(";"));
    readTransaction();
    assertThatThrownBy(this::readTransaction)
        .isInstanceOf(UnsupportedTransactionException.class)
        .hasMessageContaining(expectedReason);
  }

  @ParameterizedTest(name = "binlog_transaction_compression = {0}")
  @ValueSource(booleans = {false, true})
  void detectsEverySingleBitError(boolean isCompressed) throws Exception {
    server.getAdmin().disableSemiSync();
    server.execute(
        "SET gtid_next = 'AUTOMATIC:tag', binlog_transaction_compression = " + isCompressed,
        INSERT);
    readTransaction();
    for (int bitIndex = 0; bitIndex < transactionBytes.size() * Byte.SIZE; bitIndex++) {
      byte[] bytes = transactionBytes.toByteArray();
      bytes[bitIndex / Byte.SIZE] ^= (byte) (1 << (bitIndex % Byte.SIZE));
      EventStream events = new EventStream(new ByteArrayInputStream(bytes));
      assertThatThrownBy(
              () -> {
                events.readHeader();
                TransactionScanner.scan(events, RowEventListener.NONE);
              })
          .isInstanceOfAny(
              BinlogFormatException.class,
              UnsupportedTransactionException.class,
              IOException.class);
      try (BinlogEventReader reader = BinlogEventReader.of(bytes)) {
        assertThatThrownBy(() -> Stream.generate(reader::next).anyMatch(Objects::isNull))
            .isInstanceOf(BinlogFormatException.class);
      }
    }
  }

  private static DumpClient openDump(int serverId, GtidSet excluded) throws Exception {
    return DumpClient.open(server.openConnection(), serverId, excluded, true);
  }

  private TransactionMetadata readTransaction() throws IOException {
    TransactionMetadata info = null;
    while (info == null) {
      info = dump.readTransaction(transactionBytes);
    }
    return info;
  }

  private static Future<?> startWrite(String sql) {
    FutureTask<?> write =
        new FutureTask<>(
            () -> {
              try (AdminSession session = new AdminSession(server.getApplicationEndpoint())) {
                return session.execute(TIMEOUT, sql);
              }
            });
    new Thread(write).start();
    return write;
  }

  private static void assertIsWaiting(Future<?> commit) throws SQLException {
    assertThatThrownBy(() -> commit.get(BLOCKED_DURATION.toMillis(), TimeUnit.MILLISECONDS))
        .isInstanceOf(TimeoutException.class);
    assertThat(countOrders()).isZero();
  }

  private static int countOrders() throws SQLException {
    return server.getSession().execute(TIMEOUT, "SELECT id FROM shop.orders").size();
  }
}

package io.tidemark.server.capture;

import static io.tidemark.mysql.binlog.TransactionKind.DDL;
import static io.tidemark.mysql.binlog.TransactionKind.ROWS;
import static io.tidemark.mysql.binlog.TransactionKind.XA_COMMIT;
import static io.tidemark.mysql.binlog.TransactionKind.XA_PREPARE;
import static io.tidemark.mysql.binlog.TransactionKind.XA_ROLLBACK;
import static io.tidemark.server.capture.ReplicatedServer.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.mysql.binlog.TransactionKind;
import io.tidemark.mysql.catalog.Catalog;
import io.tidemark.mysql.decode.ChangeReader;
import io.tidemark.mysql.decode.TransactionDecoder;
import io.tidemark.protocol.row.TableName;
import io.tidemark.server.log.LoggedTransaction;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BinlogCaptureIT extends ReplicationFixture {
  @Test
  void commitIsNeitherConfirmedNorVisibleBeforeTheLogCommits() throws Exception {
    write("CREATE TABLE shop.gated (id INT PRIMARY KEY)");
    long position = getLastPosition();
    log.pauseCommits();
    Future<?> insert = proposeWrite("INSERT INTO shop.gated VALUES (1)");

    assertThatThrownBy(() -> insert.get(300, TimeUnit.MILLISECONDS))
        .isInstanceOf(TimeoutException.class);
    for (ReplicatedServer server : List.of(primary, replica)) {
      server.awaitCaughtUp();
      assertThat(server.query("SELECT * FROM shop.gated")).isEmpty();
      assertThat(server.watermarks.submitted().get()).isEqualTo(position);
      assertThat(server.watermarks.visible().get()).isEqualTo(position);
    }

    log.resumeCommits();
    insert.get();
    assertCopiesEqual();
    assertThat(replica.query("SELECT * FROM shop.gated")).hasSize(1);
  }

  @ParameterizedTest(name = "binlog_transaction_compression = {0}")
  @ValueSource(booleans = {false, true})
  void classifiesEachKindOfTransaction(boolean isCompressed) throws Exception {
    write("DROP TABLE IF EXISTS shop.kinds, shop.kinds_copy");
    long position = getLastPosition();
    write(
        """
        SET binlog_transaction_compression = %s, binlog_rows_query_log_events = ON; USE shop;
        CREATE TABLE kinds (id INT PRIMARY KEY);
        BEGIN; INSERT INTO kinds VALUES (1); SAVEPOINT s; INSERT INTO kinds VALUES (2);
        ROLLBACK TO s; COMMIT;
        XA START 'a'; INSERT INTO kinds VALUES (3); XA END 'a'; XA PREPARE 'a'; xa commit 'a';
        XA START 'b'; INSERT INTO kinds VALUES (4); XA END 'b'; XA PREPARE 'b'; XA ROLLBACK 'b';
        XA START 'c'; INSERT INTO kinds VALUES (5); XA END 'c'; XA COMMIT 'c' ONE PHASE;
        /* copy */ create table if not exists kinds_copy SELECT * FROM kinds;
        SET gtid_next = 'AUTOMATIC:tagged'; INSERT INTO kinds VALUES (6); ANALYZE TABLE kinds
        """
            .formatted(isCompressed)
            .split(";"));

    List<LoggedTransaction> logged = readLogAfter(position);
    assertThat(logged)
        .extracting(LoggedTransaction::getKind)
        .containsExactly(
            DDL, ROWS, XA_PREPARE, XA_COMMIT, XA_PREPARE, XA_ROLLBACK, ROWS, DDL, ROWS, DDL);
    assertThat(logged.subList(2, 7))
        .extracting(transaction -> transaction.getInfo().xid())
        .containsExactly("X'61',X'',1", "X'61',X'',1", "X'62',X'',1", "X'62',X'',1", null);
    assertThat(logged.get(8).getGtid().tag()).isEqualTo("tagged");
    assertThat(logged.get(8).getCommitTimeMicros())
        .isBetween(logged.get(7).getCommitTimeMicros(), (System.currentTimeMillis() + 1) * 1000);
    assertCopiesEqual();
  }

  /** An ordinary account must not be able to write a transaction that stops the capture. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "BEGIN; INSERT INTO t VALUES (1); CREATE TEMPORARY TABLE x (a INT); INSERT INTO t VALUES (2); ROLLBACK",
        "BEGIN; INSERT INTO t VALUES (1); SAVEPOINT s; INSERT INTO t VALUES (2); CREATE TEMPORARY TABLE x SELECT * FROM t; INSERT INTO t VALUES (3); DROP TEMPORARY TABLE x; ROLLBACK TO s; COMMIT",
        "SELECT insert_row(1); DO insert_row(2); SET @value = insert_row(3)",
        "CREATE TEMPORARY TABLE x (id INT PRIMARY KEY); CREATE TABLE u LIKE x; DROP TABLE x, u",
        "CREATE TABLE u SELECT * FROM t",
        "SET @value = 4; CREATE TABLE u (id INT AUTO_INCREMENT KEY) SELECT @value v, RAND() r, LAST_INSERT_ID() l",
        "create table u (id INT PRIMARY KEY) start transaction; COMMIT",
        "XA START 'e'; XA END 'e'; XA PREPARE 'e'; XA COMMIT 'e'",
        "XA START 'e'; SELECT * FROM t; XA END 'e'; XA PREPARE 'e'; XA ROLLBACK 'e'",
        "CREATE TABLE u (id INT PRIMARY KEY, a INT, v INT AS (a + 1), KEY ((a * 2))); INSERT INTO u (id, a) VALUES (1, 1); UPDATE u SET a = 2; DELETE FROM u",
        "CREATE TABLE u (id INT PRIMARY KEY, j JSON, KEY ((CAST(j AS UNSIGNED ARRAY)))); INSERT INTO u VALUES (1, '[1]'); REPLACE INTO u VALUES (1, '[2]'); DELETE FROM u",
        "LOCK TABLES t WRITE; INSERT INTO t VALUES (1); UNLOCK TABLES; OPTIMIZE TABLE t; TRUNCATE t",
        "SET @delay = 5; CREATE EVENT e ON SCHEDULE EVERY @delay + RAND() DAY DISABLE DO DO 1; DROP EVENT e"
      })
  void capturesUnusualStatements(String statements) throws Exception {
    write(
        "USE shop",
        "DROP TABLE IF EXISTS t, u",
        "CREATE TABLE t (id INT PRIMARY KEY)",
        "CREATE FUNCTION IF NOT EXISTS insert_row(id INT) RETURNS INT"
            + " BEGIN INSERT INTO t VALUES (id); RETURN id; END");
    Future<?> result = startWrite(("USE shop;" + statements).split(";"));
    waitUntil(() -> result.isDone() || primary.getCapture().getFailure() != null);
    Throwable failure = primary.getCapture().getFailure();
    if (failure != null) {
      failOver();
    }
    assertThat(failure).doesNotThrowAnyException();
    result.get();
    assertCopiesEqual();
  }

  @Test
  void boundsTheBytesInFlight() throws Exception {
    write("CREATE TABLE shop.large (id INT PRIMARY KEY, data LONGBLOB)");
    log.pauseCommits();
    Future<?> insert = startWrite("INSERT INTO shop.large VALUES (1, REPEAT('x', 12 << 20))");
    waitUntil(() -> log.countProposedBytes() > 3 << 20);
    Thread.sleep(300);
    assertThat(log.countProposedBytes()).isLessThan(5 << 20);

    log.resumeCommits();
    insert.get();
    assertCopiesEqual();
  }

  @Test
  void releasesDdlThatSharesItsGroupCommitWithRowsAndAnAccountStatement() throws Exception {
    write("CREATE TABLE shop.grouped (id INT PRIMARY KEY)");
    log.pauseCommits();
    List<Future<?>> writes =
        List.of(
            proposeWrite("INSERT INTO shop.grouped VALUES (1)"),
            startWrite(
                "DO SLEEP(0.3)", "CREATE TABLE shop.computed (id INT KEY, v INT AS (id + 1))"),
            startWrite("DO SLEEP(0.4)", "INSERT INTO shop.grouped VALUES (2)"),
            // Last, because it blocks further logins.
            startWrite("CREATE USER grouped_user"));
    waitUntil(() -> log.countProposedTransactions() >= 2);
    Thread.sleep(600);
    log.resumeCommits();
    for (Future<?> write : writes) {
      write.get();
    }

    write("INSERT INTO shop.computed (id) VALUES (1)");
    LoggedTransaction insert = readLogAfter(getLastPosition() - 1).get(0);
    assertThat(
            insert
                .getCatalog()
                .getTableDefinition(new TableName("shop", "computed"))
                .hasExpressions())
        .isTrue();
    assertCopiesEqual();
  }

  @Test
  void cascadesOfAParentThatOneStatementRebuiltAndRenamedAreInexactUntilTheirReload()
      throws Exception {
    write(
        "USE shop",
        "CREATE TABLE carts (id INT PRIMARY KEY, total INT)",
        "CREATE TABLE cart_items (id INT KEY, FOREIGN KEY (id) REFERENCES carts (id) ON DELETE CASCADE)",
        "INSERT INTO carts VALUES (1, 0), (2, 0), (3, 0)");
    assertThat(hasExactCascade("ALTER TABLE carts RENAME TO baskets", "baskets")).isTrue();
    // The table's lock delays the reload.
    assertThat(
            hasExactCascade(
                "LOCK TABLES baskets WRITE, cart_items WRITE; ALTER TABLE baskets MODIFY total BIGINT,"
                    + " RENAME TO bags; RENAME TABLE bags TO carts",
                "carts"))
        .isFalse();
    waitUntil(
        () -> {
          write("INSERT INTO shop.carts VALUES (9, 0) ON DUPLICATE KEY UPDATE total = total + 1");
          return readLogAfter(getLastPosition() - 1)
              .get(0)
              .getCatalog()
              .getInexactParents()
              .isEmpty();
        });
    assertThat(hasExactCascade("DO 0", "carts")).isTrue();
  }

  private boolean hasExactCascade(String script, String parent) throws Exception {
    long position = getLastPosition();
    write("USE shop; %s; DELETE FROM %s ORDER BY id LIMIT 1".formatted(script, parent).split(";"));
    LoggedTransaction deletion =
        readLogAfter(position).stream()
            .filter(logged -> logged.getKind() == TransactionKind.ROWS)
            .findFirst()
            .orElseThrow();
    Catalog catalog = Catalog.fromByteArray(deletion.getCatalog().toByteArray());
    assertThat(catalog.getInexactParents()).isSubsetOf(new TableName("shop", parent));
    try (ChangeReader changes =
        new TransactionDecoder().openChanges(deletion.openEvents(), catalog)) {
      boolean isExact = changes.readAll().get(1).exactParent() != null;
      assertThat(deletion.getInfo().attributes().divergenceRisk() == null).isEqualTo(isExact);
      return isExact;
    }
  }

  @Test
  void eachTransactionHasTheCatalogOfItsTimeUnderConcurrentDdlAndAccountStatements()
      throws Exception {
    write(
        "USE shop",
        "CREATE TABLE background (id SERIAL)",
        "CREATE TABLE parent (id INT AUTO_INCREMENT PRIMARY KEY)",
        "CREATE TABLE child (id INT PRIMARY KEY)");
    long position = getLastPosition();
    List<Future<?>> writers =
        List.of(
            startRepeating(400, "INSERT INTO background VALUES ()"),
            startRepeating(400, "INSERT INTO background VALUES ()"),
            startRepeating(60, "CREATE USER transient_user; DROP USER transient_user"),
            startRepeating(60, "CREATE USER second_user; DROP USER second_user"),
            startRepeating(15, "CREATE TABLE other (a INT, b INT AS (a)); DROP TABLE other"),
            startRepeating(
                15,
                """
                ALTER TABLE child ADD CONSTRAINT fk FOREIGN KEY (id) REFERENCES parent (id)
                  ON DELETE CASCADE;
                SET gtid_next = 'AUTOMATIC:with_key'; INSERT INTO parent VALUES ();
                SET gtid_next = 'AUTOMATIC'; ALTER TABLE child DROP FOREIGN KEY fk;
                SET gtid_next = 'AUTOMATIC:without_key'; INSERT INTO parent VALUES ();
                SET gtid_next = 'AUTOMATIC'
                """));
    waitUntil(
        () -> {
          assertThat(primary.getCapture().getFailure()).doesNotThrowAnyException();
          return writers.stream().allMatch(Future::isDone);
        });

    assertThat(readLogAfter(position))
        .hasSize(800 + 240 + 30 + 60)
        .filteredOn(transaction -> !transaction.getGtid().tag().isEmpty())
        .hasSize(30)
        .allSatisfy(
            transaction ->
                assertThat(
                        transaction
                            .getCatalog()
                            .getReferencingKeys(new TableName("shop", "parent")))
                    .hasSize(transaction.getGtid().tag().equals("with_key") ? 1 : 0));
    assertCopiesEqual();
  }

  private Future<?> startRepeating(int count, String statements) throws Exception {
    return startWrite(("USE shop" + (";" + statements).repeat(count)).split(";"));
  }
}

package io.tidemark.server.capture;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class XaTranslatorIT extends ReplicationFixture {
  @BeforeEach
  void createTables() throws Exception {
    write(
        "USE shop",
        "DROP TABLE IF EXISTS xa, audit",
        "CREATE TABLE xa (id CHAR(2) PRIMARY KEY, data LONGTEXT)",
        "CREATE TABLE audit (id CHAR(2))",
        "CREATE TRIGGER audit_xa AFTER INSERT ON xa FOR EACH ROW INSERT INTO audit VALUES (NEW.id)");
  }

  @Test
  void replicaKeepsEveryKindOfGtidAcrossARestart() throws Exception {
    write(getPrepareStatements("a"));
    write(getPrepareStatements("b"));
    write(getPrepareStatements("c"));
    write(
        "USE shop",
        "XA COMMIT 'a'",
        "XA ROLLBACK 'b'",
        "DROP TABLE IF EXISTS missing",
        "FLUSH PRIVILEGES",
        "SET gtid_next = 'AUTOMATIC:tag'",
        "UPDATE xa SET data = '' WHERE id = 'a'");
    replica.awaitCaughtUp();
    replica.query("FLUSH LOCAL ENGINE LOGS");

    replica.rewindAndRestart();

    assertThat(replica.mysql.getAdmin().readExecutedGtids())
        .isEqualTo(log.getCommitted().getEnd().gtidSet());
    replica.startReplica();
    write("XA COMMIT 'c'");
    assertCopiesHold("a,c");
  }

  @Test
  void transactionsStayPreparedAcrossFailoverRewindAndSwitchover() throws Exception {
    write(getPrepareStatements("c"));
    write(getPrepareStatements("r"));
    write(getPrepareStatements("ÿ"));
    log.pauseCommits();
    proposeWrite(getPrepareStatements("p"));
    proposeWrite("XA COMMIT 'c'");
    proposeWrite("XA ROLLBACK 'r'");

    failOver();
    assertThat(primary.query("XA RECOVER")).hasSize(3);
    write("XA ROLLBACK 'c'", "XA COMMIT 'r'");
    switchOver();
    write("XA COMMIT 'ÿ'");
    write("DELETE FROM shop.xa WHERE id = 'r'", "DELETE FROM shop.audit WHERE id = 'r'");
    write(getPrepareStatements("r"));
    write("XA COMMIT 'r'");

    assertCopiesHold("r,ÿ");
  }

  @Test
  @ExpectedToFail(
      value = "MySQL logs no XA PREPARE without rows, so a new primary lacks it",
      withExceptions = AssertionError.class)
  void transactionWithoutRowsStaysPreparedAcrossASwitchover() throws Exception {
    write("XA START 'e'", "DELETE FROM shop.xa", "XA END 'e'", "XA PREPARE 'e'");
    assertThat(primary.query("XA RECOVER")).hasSize(1);

    switchOver();

    assertThat(primary.query("XA RECOVER")).hasSize(1);
    write("XA COMMIT 'e'");
    assertCopiesEqual();
    assertThat(log.getCommitted().listPreparedTransactions()).isEmpty();
  }

  @Test
  void restoredCascadeBlocksDdlOfItsChildTable() throws Exception {
    write(
        "CREATE TABLE shop.carts (id INT KEY) SELECT 1 id",
        "CREATE TABLE shop.parts (id INT KEY, FOREIGN KEY (id) REFERENCES carts (id) ON DELETE CASCADE)",
        "INSERT INTO shop.parts VALUES (1)");
    write("XA START 'd'", "DELETE FROM shop.carts", "XA END 'd'", "XA PREPARE 'd'");

    switchOver();

    assertThatThrownBy(() -> write("SET lock_wait_timeout = 1", "TRUNCATE shop.parts"))
        .hasMessageContaining("Lock wait timeout");
    write("XA COMMIT 'd'");
    assertCopiesEqual();
  }

  @Test
  void restoresAChildWhoseParentIsInAReadOnlyDatabase() throws Exception {
    write(
        "CREATE DATABASE fixed",
        "CREATE TABLE fixed.countries (id INT KEY) SELECT 1 id",
        "CREATE TABLE shop.depots (id INT KEY, FOREIGN KEY (id) REFERENCES fixed.countries (id))",
        "ALTER DATABASE fixed READ ONLY = 1");
    write("XA START 'f'", "INSERT INTO shop.depots VALUES (1)", "XA END 'f'", "XA PREPARE 'f'");

    switchOver();

    write("XA COMMIT 'f'");
    assertThat(primary.query("TABLE shop.depots")).hasSize(1);
    assertCopiesEqual();
  }

  private void assertCopiesHold(String expectedIds) throws Exception {
    assertCopiesEqual();
    for (String table : new String[] {"xa", "audit"}) {
      assertThat(replica.queryValue("SELECT GROUP_CONCAT(id ORDER BY id) FROM shop." + table))
          .isEqualTo(expectedIds);
    }
  }

  private static String[] getPrepareStatements(String id) {
    return """
        SET binlog_transaction_compression = (? = 'r'); XA START ?;
        INSERT INTO shop.xa VALUES (?, ''); UPDATE shop.xa SET data = REPEAT(?, 300000) WHERE id = ?;
        XA END ?; XA PREPARE ?
        """
        .replace("?", "'" + id + "'")
        .split(";");
  }
}

package io.tidemark.it.schema;

import io.tidemark.mysql.testing.RandomTable;
import io.tidemark.mysql.testing.RandomValues;
import io.tidemark.protocol.row.TableName;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;

/**
 * A database with its own kind of writes and DDL.
 *
 * @param setupStatements create and fill the tables
 * @param stepGenerator returns the statements for a step number
 */
record SchemaWorkload(List<String> setupStatements, IntFunction<List<String>> stepGenerator) {
  static final String ADD_COLUMN = " ADD COLUMN extra INT DEFAULT 7 FIRST";
  static final String DROP_COLUMN = " DROP COLUMN extra";
  static final String SWAP_TABLES =
      "RENAME /* swap */ TABLE ledger.prices_a TO ledger.old, ledger.prices_b TO ledger.prices_a,"
          + " ledger.old TO ledger.prices_b";
  static final String EXCHANGE_PARTITION =
      "ALTER TABLE ledger.entries EXCHANGE PARTITION p0 WITH TABLE ledger.staging";
  static final String TRUNCATE_PARTITION = "ALTER TABLE ledger.entries TRUNCATE PARTITION p0";

  static List<SchemaWorkload> createWorkloads(long seed) {
    return List.of(
        createOrders(new RandomValues(seed)),
        createLedger(new RandomValues(seed)),
        createRandomTypes(new RandomValues(seed)));
  }

  /** Cascades over two levels, a case-insensitive key, a trigger into a keyless table, and XA. */
  private static SchemaWorkload createOrders(RandomValues random) {
    List<String> setup =
        List.of(
            "CREATE DATABASE sales",
            "USE sales",
            "CREATE TABLE customers (email VARCHAR(40) PRIMARY KEY, visits INT)",
            "CREATE TABLE orders (id BIGINT PRIMARY KEY, total DECIMAL(12,2))",
            "CREATE TABLE items (id INT PRIMARY KEY, order_id BIGINT, FOREIGN KEY (order_id)"
                + " REFERENCES orders (id) ON DELETE CASCADE ON UPDATE CASCADE)",
            "CREATE TABLE notes (id INT PRIMARY KEY, order_id BIGINT, FOREIGN KEY (order_id)"
                + " REFERENCES orders (id) ON DELETE SET NULL ON UPDATE SET NULL)",
            "CREATE TABLE parcels (id INT PRIMARY KEY, item_id INT, FOREIGN KEY (item_id)"
                + " REFERENCES items (id) ON DELETE CASCADE)",
            "CREATE TABLE audit (remainder INT)",
            "CREATE TRIGGER audits AFTER INSERT ON orders FOR EACH ROW INSERT INTO audit SELECT NEW.id % 9",
            formatInsert("customers", "CONCAT('user', n), 0", 3000),
            formatInsert("orders", "n, n / 4", 900),
            formatInsert("items", "n, 1 + n % 900", 2000),
            formatInsert("notes", "n, n", 900),
            formatInsert("parcels", "n, n", 900));
    return new SchemaWorkload(setup, step -> createOrderStep(step, 1 + random.nextInt(900)));
  }

  private static List<String> createOrderStep(int step, int id) {
    String update = "UPDATE sales.orders SET total = total + 1 WHERE id >= " + id + " LIMIT 3";
    String xid = " 'step-" + step + "'";
    return switch (step % 7) {
      case 0 -> List.of("DELETE FROM sales.orders WHERE id = " + id);
      case 1 -> List.of("UPDATE IGNORE sales.orders SET id = id + 1000 WHERE id = " + id);
      case 2 ->
          List.of(
              "UPDATE sales.customers SET email = UPPER(email), visits = visits + 1 WHERE email = 'user"
                  + id
                  + "'");
      case 3 ->
          List.of(
              "XA START" + xid,
              update,
              "XA END" + xid,
              "XA PREPARE" + xid,
              (id % 2 == 0 ? "XA COMMIT" : "XA ROLLBACK") + xid);
      case 4 ->
          List.of(
              "BEGIN",
              update,
              "SAVEPOINT s",
              "DELETE FROM sales.notes",
              "ROLLBACK TO s",
              update,
              "COMMIT");
      case 5 -> List.of("DELETE FROM sales.audit WHERE remainder = " + id % 9 + " LIMIT 1");
      default ->
          List.of(
              "BEGIN",
              "REPLACE INTO sales.orders VALUES (" + id + ", 1)",
              "INSERT IGNORE INTO sales.items VALUES (" + id + ", " + id + ")",
              "INSERT IGNORE INTO sales.parcels VALUES (" + id + ", " + id + ")",
              "COMMIT");
    };
  }

  /** Statements that move or remove rows without row events. */
  private static SchemaWorkload createLedger(RandomValues random) {
    List<String> setup =
        List.of(
            "CREATE DATABASE ledger",
            "USE ledger",
            "CREATE TABLE staging (id INT, day DATE, amount INT, PRIMARY KEY (day DESC, id))",
            "CREATE TABLE entries LIKE staging",
            "ALTER TABLE entries PARTITION BY HASH (id) PARTITIONS 2",
            "CREATE TABLE prices_a (sku BINARY(16) PRIMARY KEY, price DOUBLE)",
            "CREATE TABLE prices_b LIKE prices_a",
            formatInsert("entries", "n, MAKEDATE(2026, 1 + n % 9), n", 3000),
            formatInsert("prices_a", "UNHEX(MD5(n)), n / 7e0", 1000));
    List<List<String>> schemaChanges =
        List.of(
            List.of(SWAP_TABLES),
            List.of(EXCHANGE_PARTITION),
            List.of(
                "DROP TABLE IF EXISTS ledger.report",
                "CREATE TABLE ledger.report (PRIMARY KEY (sku)) SELECT * FROM ledger.prices_a"),
            List.of(TRUNCATE_PARTITION, "TRUNCATE ledger.staging"));
    return new SchemaWorkload(
        setup,
        step ->
            step % 8 == 7
                ? schemaChanges.get(step / 8 % schemaChanges.size())
                : List.of(
                    "REPLACE INTO ledger.entries VALUES (%d, '2026-01-03', %d)"
                        .formatted(random.nextInt(3000), step),
                    "REPLACE INTO ledger.prices_a VALUES (UNHEX(MD5(%d)), %d)"
                        .formatted(random.nextInt(1000), step)));
  }

  /** Random column types and keys of 0 to 3 columns, with instant and copying ALTER TABLE. */
  private static SchemaWorkload createRandomTypes(RandomValues random) {
    List<RandomTable> tables = new ArrayList<>();
    List<String> setup = new ArrayList<>(List.of(RandomTable.SESSION_SQL, "CREATE DATABASE mixed"));
    for (int keyColumnCount = 0; keyColumnCount < 4; keyColumnCount++) {
      RandomTable table =
          new RandomTable(new TableName("mixed", "t" + keyColumnCount), keyColumnCount, random);
      tables.add(table);
      setup.addAll(List.of(table.getCreateSql(), table.nextInsert(100)));
    }
    List<String> alterations =
        List.of(
            ADD_COLUMN,
            DROP_COLUMN + ", ALGORITHM = COPY",
            ADD_COLUMN + ", ALGORITHM = COPY",
            DROP_COLUMN);
    return new SchemaWorkload(
        setup,
        step ->
            List.of(
                step % 6 == 5
                    ? "ALTER TABLE mixed.t"
                        + (1 + step / 6 % 3)
                        + alterations.get(step / 18 % alterations.size())
                    : random.chooseFrom(tables).nextWrite()));
  }

  /** Returns an INSERT of {@code expressions} for each n from 1 to {@code rowCount}. */
  private static String formatInsert(String table, String expressions, int rowCount) {
    return ("INSERT INTO %s SELECT %s FROM JSON_TABLE(CONCAT('[0', REPEAT(',0', %d), ']'),"
            + " '$[*]' COLUMNS (n FOR ORDINALITY)) AS numbers")
        .formatted(table, expressions, rowCount - 1);
  }
}

package io.tidemark.server.log;

import static io.tidemark.server.log.TestTransactions.GENESIS;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.mysql.catalog.Catalog;
import io.tidemark.mysql.catalog.ForeignKey;
import io.tidemark.mysql.catalog.ReferentialAction;
import io.tidemark.mysql.catalog.TableDefinition;
import io.tidemark.mysql.catalog.TableReference;
import io.tidemark.protocol.row.Column;
import io.tidemark.protocol.row.ColumnType;
import io.tidemark.protocol.row.TableName;
import io.tidemark.protocol.row.TableSchema;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CatalogChangeTest {
  private static final TableDefinition DEFINITION =
      new TableDefinition(true, List.of("id"), List.of(), List.of(), false, true, List.of());

  /** Each bit of a variant adds one kind of fact to its table. */
  private final SortedMap<TableName, Integer> variantsByTable = new TreeMap<>();

  @TempDir private Path directory;
  private LogSettings settings;
  private TestLog log;

  @AfterEach
  void closeLog() throws IOException {
    log.close();
  }

  @Test
  void eachTransactionHasItsCatalogAfterChangesWholeCatalogsAndRestarts() throws IOException {
    createLog(64 << 10);
    SplittableRandom random = new SplittableRandom(1);
    List<Catalog> catalogs = new ArrayList<>();
    Catalog previous = GENESIS.catalog();
    for (int number = 1; number <= 400; number++) {
      for (int count = random.nextInt(4); count > 0; count--) {
        variantsByTable.put(createName(random.nextInt(30)), random.nextInt(16));
      }
      Catalog catalog =
          createCatalog("id")
              .withInexactParents(random.nextBoolean() ? Set.of() : Set.of(createName(number)));
      if (random.nextInt(20) == 0) {
        log.appendPayload(EntryCodec.encodeCatalog(catalog));
      } else {
        appendChanges(previous, catalog);
      }
      log.appendTransaction(TestTransactions.createTransaction(number, 1000));
      catalogs.add(catalog);
      previous = catalog;
      if (number % 90 == 0) {
        reopenLog();
      }
    }

    for (int count = 0; count < 400; count++) {
      int index = random.nextInt(catalogs.size());
      assertThat(requireNonNull(log.getLog().openCursor(index).poll()).getCatalog())
          .isEqualTo(catalogs.get(index));
    }
  }

  @Test
  void catalogAboveTheEntryLimitIsSplitAndThenChangesAtAConstantSize() throws IOException {
    createLog(8 << 20);
    String columnName = "c".repeat(2000);
    for (int index = 0; index < 5000; index++) {
      variantsByTable.put(createName(index), 1);
    }
    Catalog large = createCatalog(columnName);
    assertThat(large.toByteArray().length).isGreaterThan(LogWriter.MAX_ENTRY_BYTES);
    assertThat(appendChanges(GENESIS.catalog(), large))
        .allMatch(payload -> payload.length < LogWriter.TARGET_ENTRY_BYTES + 100);

    variantsByTable.remove(createName(7));
    Catalog changed = createCatalog(columnName);
    assertThat(appendChanges(large, changed)).singleElement().matches(bytes -> bytes.length < 100);

    reopenLog();
    assertThat(changed.equals(log.getLog().getCatalog())).isTrue();
  }

  private List<byte[]> appendChanges(Catalog previous, Catalog catalog) throws IOException {
    List<byte[]> payloads = EntryCodec.encodeCatalogChanges(previous, catalog);
    for (byte[] payload : payloads) {
      log.appendPayload(payload);
    }
    return payloads;
  }

  private void createLog(int segmentBytes) throws IOException {
    settings = new LogSettings(segmentBytes, 1 << 30, Duration.ofHours(1), 20_000);
    log = new TestLog(directory, settings);
    log.appendPayload(EntryCodec.encodeGenesis(GENESIS));
  }

  private void reopenLog() throws IOException {
    log.runMaintenance(0);
    log.close();
    log = new TestLog(directory, settings);
  }

  private Catalog createCatalog(String columnName) {
    List<ForeignKey> foreignKeys = new ArrayList<>();
    List<TableReference> references = new ArrayList<>();
    List<TableName> virtualColumnTables = new ArrayList<>();
    Map<TableName, TableDefinition> definitions = new HashMap<>();
    variantsByTable.forEach(
        (table, variant) -> {
          var columns =
              new TableSchema(table, List.of(Column.of(columnName, ColumnType.INT)), List.of());
          if ((variant & 1) != 0) {
            foreignKeys.add(
                new ForeignKey(
                    columns,
                    createName(variant),
                    List.of(columnName),
                    ReferentialAction.CASCADE,
                    ReferentialAction.NONE));
            references.add(new TableReference(table, createName(variant)));
          }
          if ((variant & 2) != 0) {
            references.add(new TableReference(table, createName(0)));
          }
          if ((variant & 4) != 0) {
            virtualColumnTables.add(table);
          }
          if ((variant & 8) != 0) {
            definitions.put(table, DEFINITION);
          }
        });
    return new Catalog(foreignKeys, virtualColumnTables, true)
        .withTableDefinitions(definitions, references);
  }

  private static TableName createName(int index) {
    return new TableName("shop", "table" + index);
  }
}

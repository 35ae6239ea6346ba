package io.tidemark.mysql.catalog;

import io.tidemark.protocol.row.RowWriter;
import io.tidemark.protocol.row.TableName;
import io.tidemark.protocol.row.TableSchema;
import io.tidemark.protocol.row.ValueReader;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * The binary form of a {@link Catalog}. Version 2 is the form of version 1 as one value, and then
 * tagged sections, of which a reader skips those that it does not know. Stateless.
 */
final class CatalogCodec {
  private static final int BASE_VERSION = 1;
  private static final int SECTIONS_VERSION = 2;
  private static final int DEFINITIONS_TAG = 1;
  private static final int REFERENCES_TAG = 2;
  private static final int INEXACT_PARENTS_TAG = 3;

  /** The fields of version 1. */
  private record Base(
      List<ForeignKey> foreignKeys,
      List<TableName> virtualColumnTables,
      boolean hasLowerCaseNames) {}

  private CatalogCodec() {}

  static byte[] encodeCatalog(Catalog catalog) {
    if (!catalog.hasTableDefinitions()) {
      return encodeBase(catalog);
    }
    RowWriter definitions = new RowWriter();
    catalog
        .getTableDefinitions()
        .forEach(
            (table, definition) -> {
              writeTableName(definitions, table);
              definitions.writeBytes(definition.toByteArray());
            });
    RowWriter references = new RowWriter();
    for (TableReference reference : catalog.getReferences()) {
      writeTableName(references, reference.childTable());
      writeTableName(references, reference.parentTable());
    }
    RowWriter writer = new RowWriter();
    writer.writeLong(SECTIONS_VERSION);
    writer.writeBytes(encodeBase(catalog));
    writeSection(writer, DEFINITIONS_TAG, definitions);
    writeSection(writer, REFERENCES_TAG, references);
    if (!catalog.getInexactParents().isEmpty()) {
      RowWriter parents = new RowWriter();
      catalog.getInexactParents().forEach(table -> writeTableName(parents, table));
      writeSection(writer, INEXACT_PARENTS_TAG, parents);
    }
    return writer.toByteArray();
  }

  static Catalog decodeCatalog(byte[] bytes) {
    if (new ValueReader(bytes).readInt() == BASE_VERSION) {
      Base base = decodeBase(bytes);
      return new Catalog(base.foreignKeys(), base.virtualColumnTables(), base.hasLowerCaseNames());
    }
    ValueReader reader = new ValueReader(bytes);
    reader.checkFormatVersion("catalog", SECTIONS_VERSION);
    Base base = decodeBase(reader.readBytes());
    Map<TableName, TableDefinition> definitions = new TreeMap<>();
    List<TableReference> references = new ArrayList<>();
    Set<TableName> inexactParents = new HashSet<>();
    while (reader.hasNext()) {
      int tag = reader.readInt();
      ValueReader section = new ValueReader(reader.readBytes());
      while (tag == DEFINITIONS_TAG && section.hasNext()) {
        definitions.put(readTableName(section), TableDefinition.fromByteArray(section.readBytes()));
      }
      while (tag == REFERENCES_TAG && section.hasNext()) {
        references.add(new TableReference(readTableName(section), readTableName(section)));
      }
      while (tag == INEXACT_PARENTS_TAG && section.hasNext()) {
        inexactParents.add(readTableName(section));
      }
    }
    return new Catalog(
        base.foreignKeys(),
        base.virtualColumnTables(),
        base.hasLowerCaseNames(),
        definitions,
        List.copyOf(references),
        inexactParents);
  }

  static byte[] encodeChange(CatalogChange change) {
    RowWriter writer = new RowWriter();
    writer.writeBytes(encodeCatalog(change.entries()));
    change.removedTables().forEach(table -> writeTableName(writer, table));
    return writer.toByteArray();
  }

  static CatalogChange decodeChange(byte[] bytes) {
    ValueReader reader = new ValueReader(bytes);
    Catalog entries = decodeCatalog(reader.readBytes());
    List<TableName> removedTables = new ArrayList<>();
    while (reader.hasNext()) {
      removedTables.add(readTableName(reader));
    }
    return new CatalogChange(entries, removedTables);
  }

  private static void writeSection(RowWriter writer, int tag, RowWriter section) {
    writer.writeLong(tag);
    writer.writeBytes(section.toByteArray());
  }

  private static byte[] encodeBase(Catalog catalog) {
    RowWriter writer = new RowWriter();
    writer.writeLong(BASE_VERSION);
    writer.writeBoolean(catalog.hasLowerCaseNames());
    writer.writeLong(catalog.getForeignKeys().size());
    for (ForeignKey foreignKey : catalog.getForeignKeys()) {
      writer.writeBytes(foreignKey.childColumns().toByteArray());
      writeTableName(writer, foreignKey.parentTable());
      foreignKey.parentColumnNames().forEach(writer::writeString);
      writer.writeString(foreignKey.deleteAction().name());
      writer.writeString(foreignKey.updateAction().name());
    }
    catalog.getVirtualColumnTables().forEach(table -> writeTableName(writer, table));
    return writer.toByteArray();
  }

  private static Base decodeBase(byte[] bytes) {
    ValueReader reader = new ValueReader(bytes);
    reader.checkFormatVersion("catalog", BASE_VERSION);
    boolean hasLowerCaseNames = reader.readBoolean();
    List<ForeignKey> foreignKeys = new ArrayList<>();
    for (int remainingCount = reader.readInt(); remainingCount > 0; remainingCount--) {
      foreignKeys.add(readForeignKey(reader));
    }
    List<TableName> virtualColumnTables = new ArrayList<>();
    while (reader.hasNext()) {
      virtualColumnTables.add(readTableName(reader));
    }
    return new Base(foreignKeys, virtualColumnTables, hasLowerCaseNames);
  }

  private static ForeignKey readForeignKey(ValueReader reader) {
    TableSchema childColumns = TableSchema.fromByteArray(reader.readBytes());
    TableName parentTable = readTableName(reader);
    List<String> parentColumnNames = new ArrayList<>();
    while (parentColumnNames.size() < childColumns.getColumnCount()) {
      parentColumnNames.add(reader.readString());
    }
    return new ForeignKey(
        childColumns,
        parentTable,
        parentColumnNames,
        ReferentialAction.valueOf(reader.readString()),
        ReferentialAction.valueOf(reader.readString()));
  }

  private static void writeTableName(RowWriter writer, TableName table) {
    writer.writeString(table.database());
    writer.writeString(table.table());
  }

  private static TableName readTableName(ValueReader reader) {
    return new TableName(reader.readString(), reader.readString());
  }
}

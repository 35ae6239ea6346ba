package io.tidemark.mysql.catalog;

import io.tidemark.protocol.row.TableName;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * The difference between two catalogs, whose size follows only the tables that differ. Immutable.
 *
 * @param entries a catalog of format version 2 with the new facts of the changed tables, and with
 *     all {@linkplain Catalog#getInexactParents inexact parents}
 * @param removedTables the tables of which nothing is known any more
 */
public record CatalogChange(Catalog entries, List<TableName> removedTables) {
  /**
   * Returns the encoded changes that turn {@code previous} into {@code catalog}, which has format
   * version 2. Each is at most {@code maxBytes} long, unless it has only one table.
   */
  public static List<byte[]> encodeChanges(Catalog previous, Catalog catalog, int maxBytes) {
    Map<TableName, CatalogTables.Entry> oldEntries = previous.getTables().groupByTable();
    Map<TableName, CatalogTables.Entry> newEntries = catalog.getTables().groupByTable();
    newEntries
        .entrySet()
        .removeIf(entry -> entry.getValue().equals(oldEntries.remove(entry.getKey())));
    Set<TableName> tables = new TreeSet<>(oldEntries.keySet());
    tables.addAll(newEntries.keySet());
    return encodeTables(List.copyOf(tables), newEntries, catalog, maxBytes);
  }

  /**
   * Decodes an element of {@link #encodeChanges}.
   *
   * @throws IllegalArgumentException if {@code bytes} is malformed
   */
  public static CatalogChange fromByteArray(byte[] bytes) {
    return CatalogCodec.decodeChange(bytes);
  }

  private static List<byte[]> encodeTables(
      List<TableName> tables,
      Map<TableName, CatalogTables.Entry> newEntries,
      Catalog catalog,
      int maxBytes) {
    Map<TableName, CatalogTables.Entry> entries = new HashMap<>();
    List<TableName> removedTables = new ArrayList<>();
    for (TableName table : tables) {
      CatalogTables.Entry entry = newEntries.get(table);
      if (entry == null) {
        removedTables.add(table);
      } else {
        entries.put(table, entry);
      }
    }
    var changedPart =
        new Catalog(
            CatalogTables.fromEntries(entries),
            catalog.hasLowerCaseNames(),
            catalog.getInexactParents());
    byte[] bytes = CatalogCodec.encodeChange(new CatalogChange(changedPart, removedTables));
    if (bytes.length <= maxBytes || tables.size() <= 1) {
      return List.of(bytes);
    }
    int partSize = Math.max(1, tables.size() / (bytes.length / maxBytes + 1));
    List<byte[]> parts = new ArrayList<>();
    for (int start = 0; start < tables.size(); start += partSize) {
      List<TableName> part = tables.subList(start, Math.min(tables.size(), start + partSize));
      parts.addAll(encodeTables(part, newEntries, catalog, maxBytes));
    }
    return parts;
  }
}

package io.tidemark.server.change;

import static java.util.Objects.requireNonNull;

import io.tidemark.protocol.row.Key;
import io.tidemark.protocol.row.Row;
import io.tidemark.protocol.wire.ReadRequest;
import io.tidemark.server.change.CacheEffect.Cascade;
import io.tidemark.server.change.CacheEffect.PutRow;
import io.tidemark.server.change.EffectIndex.Reference;
import io.tidemark.server.change.IndexDefinition.Equality;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The changes of one table between two positions. Given rows of any state in that range, it returns
 * those of the last state: a row's last logged image replaces all earlier ones, and only a later
 * cascade can change it again. See journal/decisions/change-overlay.md. Not thread-safe.
 */
public final class ChangeWindow {
  /** Loads the effects of a block, from memory or from the log. */
  interface BlockLoader {
    List<CacheEffect> loadEffects(EffectBlock block) throws UnresolvedException;
  }

  /**
   * A row, or its absence.
   *
   * @param source the change that wrote it, or null if it is the caller's
   */
  private record Version(@Nullable Row row, @Nullable Reference source) {}

  private final IndexDefinition definition;
  private final List<EffectIndex> indexes;
  private final long afterPosition;
  private final long lastPosition;
  private final BlockLoader loader;
  private final Set<List<String>> cascadeColumns = new HashSet<>(2);

  ChangeWindow(
      IndexDefinition definition,
      List<EffectIndex> indexes,
      long afterPosition,
      long lastPosition,
      BlockLoader loader) {
    this.definition = definition;
    this.indexes = indexes;
    this.afterPosition = afterPosition;
    this.lastPosition = lastPosition;
    this.loader = loader;
    indexes.forEach(index -> cascadeColumns.addAll(index.cascadeColumns));
  }

  public boolean isEmpty() {
    return indexes.isEmpty();
  }

  /** Returns the last row of the normalized primary {@code key}, which had {@code baseRow}. */
  public @Nullable Row resolveKey(Key key, @Nullable Row baseRow) throws UnresolvedException {
    Version version = findLastVersion(key, new Version(baseRow, null));
    Key storedKey = baseRow == null ? key : getKey(baseRow);
    if (!storedKey.equals(key)) {
      version = findLastVersion(storedKey, version);
    }
    Row row = applyCascades(version);
    // Keys are unique, so an existing row excludes one with another spelling.
    if (row == null) {
      checkNoAmbiguousWrite(key);
    }
    return row;
  }

  /**
   * Returns the last rows that have the normalized {@code values}, in primary key order.
   *
   * @param baseRows all such rows of one state, in that order
   * @param maxBytes bounds the logged rows that are held
   */
  public List<Row> resolveWhere(Key values, List<Row> baseRows, long maxBytes)
      throws UnresolvedException {
    checkNoAmbiguousWrite(values);
    if (containsEffect(index -> index.lastUpdatingCascadePosition)
        && !definition.policy().cascadeColumns().contains(definition.columns())) {
      throw new UnresolvedException("SET NULL can give a virtual column any value");
    }
    Map<Key, Version> versions = findLastVersions(values, maxBytes);
    List<Row> keptRows = new ArrayList<>(baseRows.size());
    for (Row baseRow : baseRows) {
      Version version = versions.isEmpty() ? null : versions.remove(getKey(baseRow));
      addSurvivor(version == null ? new Version(baseRow, null) : version, keptRows);
    }
    List<Row> addedRows = new ArrayList<>();
    for (Version version : versions.values()) {
      addSurvivor(version, addedRows);
    }
    return mergeRows(keptRows, sortRows(addedRows));
  }

  /** Returns the number of blocks of the large transaction at {@code position}. */
  public int countBlocks(long position) {
    return findBlocks(position).size();
  }

  /** Returns the index of the first such block that may change {@code key}, or -1. */
  public int findBlockIndex(long position, Key key) {
    return findReferences(definition.computeHash(key)).stream()
        .filter(reference -> reference.block().position == position)
        .mapToInt(reference -> findBlocks(position).indexOf(reference.block()))
        .min()
        .orElse(-1);
  }

  /** Returns the row changes of one such block. */
  public List<PutRow> loadBlock(long position, int blockIndex) throws UnresolvedException {
    return loader.loadEffects(findBlocks(position).get(blockIndex)).stream()
        .filter(PutRow.class::isInstance)
        .map(PutRow.class::cast)
        .toList();
  }

  private List<EffectBlock> findBlocks(long position) {
    return indexes.stream()
        .map(EffectIndex::getBlocks)
        .filter(blocks -> !blocks.isEmpty() && blocks.get(0).position == position)
        .findFirst()
        .orElse(List.of());
  }

  /** Returns the later of {@code knownVersion} and the last logged version of {@code key}. */
  private Version findLastVersion(Key key, Version knownVersion) throws UnresolvedException {
    for (Reference reference : findReferences(definition.computeHash(key))) {
      if (isAfter(reference, knownVersion)
          && loadEffect(reference) instanceof PutRow put
          && (put.key().equals(key)
              || definition.compareValues(put.key(), key) == Equality.EQUAL)) {
        return new Version(put.after(), reference);
      }
    }
    return knownVersion;
  }

  /** Returns the last version of each row that had {@code values}; absent if it has left them. */
  private Map<Key, Version> findLastVersions(Key values, long maxBytes) throws UnresolvedException {
    Map<Key, Version> versions = new HashMap<>();
    long byteCount = 0;
    for (Reference reference : findReferences(definition.computeHash(values))) {
      if (loadEffect(reference) instanceof PutRow put && !versions.containsKey(put.key())) {
        Row row = put.after();
        if (row != null
            && definition.compareValues(row.selectColumns(definition.columns()), values)
                != Equality.EQUAL) {
          row = null;
        }
        versions.put(put.key(), new Version(row, reference));
        byteCount += put.key().getLength() + (row == null ? 0 : row.getLength());
        if (byteCount > maxBytes || versions.size() > ReadRequest.MAX_WHERE_ROW_COUNT) {
          throw new UnresolvedException("the changed rows exceed the limits of a result");
        }
      }
    }
    return versions;
  }

  private void addSurvivor(Version version, List<Row> rows) throws UnresolvedException {
    Row row = applyCascades(version);
    if (row != null) {
      rows.add(row);
    }
  }

  /** Returns the row of {@code version}, or null if a later cascade removes it from the result. */
  private @Nullable Row applyCascades(Version version) throws UnresolvedException {
    Row row = version.row();
    if (row == null) {
      return null;
    }
    boolean isUnknown = version.source() != null && !definition.policy().hasExactImages();
    for (List<String> columns : cascadeColumns) {
      Key values = row.selectColumns(columns);
      isUnknown |=
          containsEffect(
              definition.isAmbiguous(values)
                  ? index -> index.lastUpdatingCascadePosition
                  : index -> index.lastAmbiguousCascadePosition);
      for (Reference reference :
          findReferences(EffectIndex.toCascadeHash(definition.computeHash(values)))) {
        if (isAfter(reference, version)
            && loadEffect(reference) instanceof Cascade cascade
            && cascade.values().getColumnNames().equals(columns)
            && definition.compareValues(values, cascade.values()) != Equality.DIFFERENT) {
          if (values.equals(cascade.values()) && removesFromResult(cascade)) {
            return null;
          }
          isUnknown = true;
        }
      }
    }
    if (isUnknown) {
      throw new UnresolvedException("a cascade or a session's settings can have changed a row");
    }
    return row;
  }

  private boolean removesFromResult(Cascade cascade) {
    return cascade.action() == Cascade.Action.DELETE
        || (cascade.action() == Cascade.Action.SET_NULL
            && !Collections.disjoint(cascade.values().getColumnNames(), definition.columns()));
  }

  private void checkNoAmbiguousWrite(Key values) throws UnresolvedException {
    if (containsEffect(
        definition.isAmbiguous(values)
            ? index -> index.lastWritePosition
            : index -> index.lastAmbiguousWritePosition)) {
      throw new UnresolvedException("a written value may be equal under the collation");
    }
  }

  /** A merge sort, because a comparison can fail. */
  private List<Row> sortRows(List<Row> rows) throws UnresolvedException {
    int middleIndex = rows.size() / 2;
    return middleIndex == 0
        ? rows
        : mergeRows(
            sortRows(rows.subList(0, middleIndex)),
            sortRows(rows.subList(middleIndex, rows.size())));
  }

  private List<Row> mergeRows(List<Row> first, List<Row> second) throws UnresolvedException {
    List<Row> rows = new ArrayList<>(first.size() + second.size());
    int firstIndex = 0;
    for (Row row : second) {
      while (firstIndex < first.size() && compareKeys(first.get(firstIndex), row) < 0) {
        rows.add(first.get(firstIndex++));
      }
      rows.add(row);
    }
    rows.addAll(first.subList(firstIndex, first.size()));
    return rows;
  }

  private int compareKeys(Row first, Row second) throws UnresolvedException {
    Integer order =
        definition.policy().compareKeys(definition.schema(), getKey(first), getKey(second));
    if (order == null) {
      throw new UnresolvedException("only MySQL can order the keys");
    }
    return order;
  }

  /** Returns the effects with {@code hash}, newest first. */
  private List<Reference> findReferences(int hash) {
    List<Reference> references = new ArrayList<>();
    for (EffectIndex index : indexes) {
      index.findReferences(hash, afterPosition, lastPosition, references);
    }
    references.sort(Reference.LOG_ORDER.reversed());
    return references;
  }

  private boolean containsEffect(ToLongFunction<EffectIndex> lastEffectPosition) {
    for (EffectIndex index : indexes) {
      if (lastEffectPosition.applyAsLong(index) > afterPosition) {
        return true;
      }
    }
    return false;
  }

  private CacheEffect loadEffect(Reference reference) throws UnresolvedException {
    return loader.loadEffects(reference.block()).get(reference.indexInBlock());
  }

  private static boolean isAfter(Reference reference, Version version) {
    return version.source() == null || Reference.LOG_ORDER.compare(reference, version.source()) > 0;
  }

  private static Key getKey(Row row) {
    return requireNonNull(row.getKey());
  }
}

package io.tidemark.server.change;

import io.tidemark.protocol.row.Key;
import io.tidemark.protocol.row.Row;
import io.tidemark.server.change.CacheEffect.Cascade;
import io.tidemark.server.change.CacheEffect.PutRow;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Maps hashes of column values to the effects of one {@link ChangeIndex.Segment}, in eight bytes
 * each. One thread builds it; after {@link #finishBuild} it is immutable.
 */
final class EffectIndex {
  /** One effect of a block. References are ordered as in the log. */
  record Reference(EffectBlock block, int ordinal, int indexInBlock) {
    static final Comparator<Reference> LOG_ORDER =
        Comparator.<Reference>comparingLong(reference -> reference.block().position)
            .thenComparingInt(Reference::ordinal);
  }

  private static final int OVERHEAD_BYTES = 384;
  private static final int BYTES_PER_BLOCK = 48;
  private static final int BYTES_PER_RANGE = 256;

  /** The column lists of the cascades. */
  final Set<List<String>> cascadeColumns = new HashSet<>(2);

  // The last positions of effects that a lookup by hash cannot exclude under a collation.
  long lastWritePosition;
  long lastAmbiguousWritePosition;
  long lastUpdatingCascadePosition;
  long lastAmbiguousCascadePosition;

  private final IndexDefinition definition;
  private final List<EffectBlock> blocks = new ArrayList<>();
  private int[] firstOrdinals = new int[4];

  /** Each has a hash in its upper half, and the ordinal of an effect in its lower half. */
  private long[] entries = new long[8];

  private int entryCount;
  private int effectCount;
  private long blockBytes;

  EffectIndex(IndexDefinition definition) {
    this.definition = definition;
  }

  /** Keeps a cascade apart from the row changes with the same values. */
  static int toCascadeHash(int hash) {
    return hash ^ 0x9e3779b9;
  }

  /** Appends a block with one or more {@code effects}. */
  void addBlock(EffectBlock block, List<CacheEffect> effects) throws UnresolvedException {
    if (blocks.size() == firstOrdinals.length) {
      firstOrdinals = Arrays.copyOf(firstOrdinals, 2 * blocks.size());
    }
    firstOrdinals[blocks.size()] = effectCount;
    blocks.add(block);
    blockBytes +=
        block.range == null
            ? BYTES_PER_BLOCK
            : BYTES_PER_RANGE * (1L + block.range.tableMaps().size());
    for (CacheEffect effect : effects) {
      if (effect instanceof Cascade cascade) {
        addCascade(cascade, block.position);
      } else if (effect instanceof PutRow put
          && put.schema().equals(definition.schema())
          && put.policy().equals(definition.policy())) {
        addPut(put, block.position);
      } else {
        throw new UnresolvedException("a change has no row image of the queried definition");
      }
      effectCount++;
    }
  }

  void finishBuild() {
    entries = Arrays.copyOf(entries, entryCount);
    Arrays.sort(entries);
  }

  long getSizeBytes() {
    return OVERHEAD_BYTES + blockBytes + (long) Long.BYTES * entryCount;
  }

  List<EffectBlock> getBlocks() {
    return blocks;
  }

  /** Adds the effects with {@code hash} in ({@code afterPosition}, {@code lastPosition}]. */
  void findReferences(int hash, long afterPosition, long lastPosition, List<Reference> references) {
    int firstIndex = Arrays.binarySearch(entries, (long) hash << 32);
    for (int index = firstIndex < 0 ? -firstIndex - 1 : firstIndex;
        index < entryCount && (int) (entries[index] >> 32) == hash;
        index++) {
      int ordinal = (int) entries[index];
      int searchResult = Arrays.binarySearch(firstOrdinals, 0, blocks.size(), ordinal);
      int blockIndex = searchResult < 0 ? -searchResult - 2 : searchResult;
      EffectBlock block = blocks.get(blockIndex);
      if (block.position > afterPosition && block.position <= lastPosition) {
        references.add(new Reference(block, ordinal, ordinal - firstOrdinals[blockIndex]));
      }
    }
  }

  private void addPut(PutRow put, long position) {
    if (definition.columns().isEmpty()) {
      addEntry(definition.computeHash(put.key()));
      // Only an insertion can give an absent key a row.
      if (put.before() == null) {
        recordWrite(put.key(), position);
      }
      return;
    }
    for (Row image : Arrays.asList(put.before(), put.after())) {
      if (image != null) {
        Key values = image.selectColumns(definition.columns());
        addEntry(definition.computeHash(values));
        recordWrite(values, position);
      }
    }
  }

  private void recordWrite(Key values, long position) {
    lastWritePosition = position;
    if (definition.isAmbiguous(values)) {
      lastAmbiguousWritePosition = position;
    }
  }

  private void addCascade(Cascade cascade, long position) throws UnresolvedException {
    List<String> columns = cascade.values().getColumnNames();
    if (cascadeColumns.add(columns)
        && columns.stream().anyMatch(name -> definition.schema().findColumnIndex(name) < 0)) {
      throw new UnresolvedException("a cascade names a column that the queried definition lacks");
    }
    addEntry(toCascadeHash(definition.computeHash(cascade.values())));
    if (cascade.action() != Cascade.Action.DELETE) {
      lastUpdatingCascadePosition = position;
      if (definition.isAmbiguous(cascade.values())) {
        lastAmbiguousCascadePosition = position;
      }
    }
  }

  private void addEntry(int hash) {
    long entry = ((long) hash << 32) | effectCount;
    if (entryCount > 0 && entries[entryCount - 1] == entry) {
      return;
    }
    if (entryCount == entries.length) {
      entries = Arrays.copyOf(entries, entryCount + entryCount / 2);
    }
    entries[entryCount++] = entry;
  }
}

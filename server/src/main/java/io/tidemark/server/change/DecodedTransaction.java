package io.tidemark.server.change;

import io.tidemark.protocol.row.TableName;
import io.tidemark.server.change.CacheEffect.InvalidateTable;
import io.tidemark.server.change.CacheEffect.TableEffect;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The effects of one committed transaction, in log order. Immutable and thread-safe. */
public final class DecodedTransaction {
  private final long position;
  private final List<CacheEffect> effects;
  private final Map<TableName, List<CacheEffect>> effectsByTable = new HashMap<>(4);
  private final List<CacheEffect> globalEffects = new ArrayList<>();
  private final boolean hasDdl;

  public DecodedTransaction(long position, List<? extends CacheEffect> effects) {
    this.position = position;
    this.effects = List.copyOf(effects);
    boolean hasTableDdl = false;
    for (CacheEffect effect : effects) {
      if (effect instanceof TableEffect tableEffect) {
        effectsByTable
            .computeIfAbsent(tableEffect.table(), table -> new ArrayList<>(globalEffects))
            .add(effect);
        hasTableDdl |=
            effect instanceof InvalidateTable invalidation
                && invalidation.cause() == InvalidateTable.Cause.DDL;
      } else {
        globalEffects.add(effect);
        effectsByTable.values().forEach(tableEffects -> tableEffects.add(effect));
      }
    }
    hasDdl = hasTableDdl || !globalEffects.isEmpty();
  }

  public long position() {
    return position;
  }

  public List<CacheEffect> effects() {
    return effects;
  }

  /**
   * Returns the effects on {@code table}, including {@link CacheEffect.InvalidateAll}, in constant
   * time.
   */
  public List<CacheEffect> getEffects(TableName table) {
    return Collections.unmodifiableList(effectsByTable.getOrDefault(table, globalEffects));
  }

  /** Returns the tables that have a {@link TableEffect}. */
  Set<TableName> getTables() {
    return effectsByTable.keySet();
  }

  boolean affectsAllTables() {
    return !globalEffects.isEmpty();
  }

  /** Returns whether the definition of any table can have changed. */
  public boolean hasDdl() {
    return hasDdl;
  }
}

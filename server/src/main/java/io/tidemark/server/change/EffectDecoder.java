package io.tidemark.server.change;

import io.tidemark.mysql.catalog.CachePolicy;
import io.tidemark.mysql.charset.Collation;
import io.tidemark.protocol.ChangeEvent;
import io.tidemark.protocol.row.Key;
import io.tidemark.protocol.row.TableName;
import io.tidemark.protocol.row.ValueReader;
import io.tidemark.server.change.CacheEffect.Cascade;
import io.tidemark.server.change.CacheEffect.InvalidateAll;
import io.tidemark.server.change.CacheEffect.InvalidateTable;
import io.tidemark.server.change.CacheEffect.PutRow;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Decodes the output of {@link EffectEncoder}s, and joins it with the events. Not thread-safe. */
public final class EffectDecoder {
  /** An effect that may still need the rows of its event. */
  private interface PendingEffect {
    CacheEffect complete(@Nullable ChangeEvent event);
  }

  private final Map<Integer, PendingEffect> rowsByPolicyNumber = new HashMap<>();
  private final NavigableMap<Long, List<PendingEffect>> effectsByPosition = new TreeMap<>();
  private final Runnable quarantineListener;

  /** Creates a decoder that runs {@code quarantineListener} if any cached row may be wrong. */
  public EffectDecoder(Runnable quarantineListener) {
    this.quarantineListener = quarantineListener;
  }

  /**
   * Adds the next result of {@link EffectEncoder#encodeThrough}.
   *
   * @throws IllegalArgumentException if it is malformed or has an unknown version
   */
  public void addFrame(Key values) {
    ValueReader input = values.openReader();
    input.checkFormatVersion("cache effects", EffectEncoder.FORMAT_VERSION);
    while (input.hasNext()) {
      int tag = input.readInt();
      switch (tag) {
        case EffectEncoder.CLEAR -> quarantineListener.run();
        case EffectEncoder.POLICY -> rowsByPolicyNumber.put(input.readInt(), readPolicy(input));
        case EffectEncoder.TRANSACTION -> readTransaction(input);
        default -> throw new IllegalArgumentException("unknown cache effect item " + tag);
      }
    }
  }

  /**
   * Returns the effects of {@code position}, or null if the node has sent none, and forgets all
   * effects through it.
   *
   * @param events the transaction's leading events. A row beyond them invalidates its table
   */
  public @Nullable List<CacheEffect> takeEffects(long position, List<ChangeEvent> events) {
    List<PendingEffect> pending = effectsByPosition.get(position);
    effectsByPosition.headMap(position, true).clear();
    return pending == null
        ? null
        : IntStream.range(0, pending.size())
            .mapToObj(
                index ->
                    pending.get(index).complete(index < events.size() ? events.get(index) : null))
            .toList();
  }

  private void readTransaction(ValueReader input) {
    input.next();
    long position = input.getLong();
    List<PendingEffect> effects = new ArrayList<>();
    for (ValueReader items = new ValueReader(input.readBytes()); items.hasNext(); ) {
      int tag = items.readInt();
      PendingEffect row = rowsByPolicyNumber.get(tag);
      if (row == null) {
        CacheEffect effect = readEffect(tag, items);
        effects.add(event -> effect);
      } else {
        effects.add(row);
      }
    }
    effectsByPosition.put(position, effects);
  }

  private static CacheEffect readEffect(int tag, ValueReader input) {
    return switch (tag) {
      case EffectEncoder.CASCADE ->
          new Cascade(
              readTable(input),
              Key.wrap(input.readBytes(), readNames(input)),
              Cascade.Action.valueOf(input.readString()));
      case EffectEncoder.INVALIDATE_TABLE ->
          new InvalidateTable(readTable(input), InvalidateTable.Cause.valueOf(input.readString()));
      case EffectEncoder.INVALIDATE_ALL -> new InvalidateAll();
      default -> throw new IllegalArgumentException("unknown cache effect " + tag);
    };
  }

  private static PendingEffect readPolicy(ValueReader input) {
    TableName table = readTable(input);
    List<Collation> collations = readNames(input).stream().map(Collation::valueOf).toList();
    boolean hasExactImages = input.readBoolean();
    Set<List<String>> cascadeColumns = new HashSet<>();
    for (int remainingCount = input.readInt(); remainingCount > 0; remainingCount--) {
      cascadeColumns.add(readNames(input));
    }
    CachePolicy policy = new CachePolicy(collations, hasExactImages, cascadeColumns);
    return event ->
        event != null
                && event.schema() != null
                && event.key() != null
                && event.table().equals(table)
            ? new PutRow(event.schema(), policy, event.key(), event.before(), event.after())
            : new InvalidateTable(table, InvalidateTable.Cause.UNLOGGED_CHANGE);
  }

  private static TableName readTable(ValueReader input) {
    return new TableName(input.readString(), input.readString());
  }

  private static List<String> readNames(ValueReader input) {
    return Stream.generate(input::readString).limit(input.readInt()).toList();
  }
}

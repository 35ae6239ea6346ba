package io.tidemark.client;

import io.tidemark.client.internal.routing.StreamOptions;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.Selection;
import io.tidemark.protocol.StartPosition;
import io.tidemark.protocol.TableSelection;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.row.Key;
import io.tidemark.protocol.row.TableName;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The shards, tables and start positions of a subscription. By default: all shards, all tables,
 * full rows, from the latest event. Immutable and thread-safe.
 */
public final class SubscriptionRequest {
  private final Set<Integer> shards;
  private final List<TableName> tables;
  private final @Nullable Selection selection;
  private final boolean checksSelection;
  private final boolean keysOnly;
  private final int bufferBytes;
  private final boolean requiresTables;
  private final @Nullable Consumer<Key> effectListener;
  private final @Nullable String quotaKeyName;
  private final @Nullable StartPosition defaultStart;
  private final Map<Integer, StartPosition> startsByShard;

  private SubscriptionRequest(Builder builder) {
    shards = Set.copyOf(builder.shards);
    tables = builder.tables.stream().map(TableSelection::getTable).toList();
    selection =
        builder.tables.stream().anyMatch(TableSelection::isRestricted)
            ? Selection.of(builder.tables)
            : null;
    checksSelection = builder.checksSelection;
    keysOnly = builder.keysOnly;
    effectListener = builder.effectListener;
    quotaKeyName = builder.quotaKeyName;
    bufferBytes = builder.bufferBytes;
    startsByShard = Map.copyOf(builder.startsByShard);
    defaultStart =
        builder.defaultStart == null && startsByShard.isEmpty()
            ? StartPosition.latest()
            : builder.defaultStart;
    requiresTables =
        Objects.requireNonNullElse(
            builder.requiresTables,
            defaultStart == StartPosition.Named.SNAPSHOT && startsByShard.isEmpty());
  }

  /** Returns a builder with the defaults. */
  public static Builder builder() {
    return new Builder();
  }

  /** Returns the tables to deliver; empty for all. */
  public List<TableName> getTables() {
    return tables;
  }

  /** Returns the rows and columns of {@link #getTables} to deliver, or null for all of them. */
  public @Nullable Selection getSelection() {
    return selection;
  }

  /** Returns whether events omit their rows. */
  public boolean isKeysOnly() {
    return keysOnly;
  }

  /** Returns the upper limit on received, unconsumed bytes per shard. One batch may exceed it. */
  public int getBufferBytes() {
    return bufferBytes;
  }

  StreamOptions toStreamOptions() {
    return new StreamOptions(
        tables, keysOnly, bufferBytes, effectListener, quotaKeyName, selection);
  }

  /** Returns whether a table that no subscribed shard has is an error. */
  public boolean requiresTables() {
    return requiresTables && !tables.isEmpty();
  }

  /** Returns whether {@link TidemarkClient#checkStart} has anything to check. */
  public boolean needsStartCheck() {
    return requiresTables() || (selection != null && checksSelection);
  }

  /**
   * Returns this request for only {@code shard}, which need not have every table, starting at
   * {@code start}.
   */
  public SubscriptionRequest restrictToShard(int shard, StartPosition start) {
    Builder builder = builder().shard(shard).from(start).requireTables(false);
    if (selection == null) {
      tables.forEach(builder::table);
    } else {
      builder.select(selection);
    }
    builder.checksSelection = false;
    builder.quotaKeyName = quotaKeyName;
    return builder.keysOnly(keysOnly).bufferBytes(bufferBytes).build();
  }

  /**
   * Returns each subscribed shard's start position in a cluster of {@code shardCount} shards.
   *
   * @throws TidemarkException if a shard does not exist, or the tokens do not match the shards
   */
  public SortedMap<Integer, StartPosition> resolveStartPositions(int shardCount) {
    startsByShard.forEach(
        (shard, start) -> {
          if (shard >= shardCount && start.getLogToken() != null) {
            throw TidemarkException.ofUndiscoveredShard(shard, shardCount);
          }
        });
    SortedMap<Integer, StartPosition> positions = new TreeMap<>();
    for (int shard : listShards(shardCount)) {
      ClientConfig.checkShard(shard, shardCount);
      StartPosition start = startsByShard.getOrDefault(shard, defaultStart);
      if (start == null) {
        throw TidemarkException.of(
            ErrorCode.INVALID_REQUEST,
            "shard " + shard + " has no start position; resuming takes one token per shard");
      }
      positions.put(shard, start);
    }
    if (!positions.keySet().containsAll(startsByShard.keySet())) {
      throw TidemarkException.of(
          ErrorCode.INVALID_TOKEN,
          "the tokens are of shards %s, but the subscription is to shards %s"
              .formatted(new TreeSet<>(startsByShard.keySet()), positions.keySet()));
    }
    return positions;
  }

  /** Returns whether the request names no shard, and so includes those that are added later. */
  public boolean coversAllShards() {
    return shards.isEmpty();
  }

  /**
   * Returns where a shard starts that the consumer has no position of: at a snapshot if the
   * consumer began with one, and otherwise at the shard's first event.
   *
   * @param precedesStart whether the shard existed before the consumer fixed its starts, so that
   *     latest skips nothing of a consumer without tokens
   */
  public StartPosition getDiscoveredStart(boolean precedesStart) {
    if (precedesStart && startsByShard.isEmpty() && defaultStart != null) {
      return defaultStart;
    }
    boolean hasSnapshot =
        Stream.concat(Stream.ofNullable(defaultStart), startsByShard.values().stream())
            .anyMatch(
                start ->
                    start == StartPosition.Named.SNAPSHOT
                        || start instanceof StartPosition.AfterCursor);
    return hasSnapshot ? StartPosition.snapshot() : StartPosition.earliest();
  }

  /** Returns the highest shard that the request names or has a position of, or -1. */
  int getHighestShard() {
    return Stream.concat(shards.stream(), startsByShard.keySet().stream()).reduce(-1, Math::max);
  }

  Collection<Integer> listShards(int shardCount) {
    return shards.isEmpty() ? IntStream.range(0, shardCount).boxed().toList() : shards;
  }

  /** Builds a {@link SubscriptionRequest}. Not thread-safe. */
  public static final class Builder {
    private final Set<Integer> shards = new TreeSet<>();
    private final List<TableSelection> tables = new ArrayList<>();
    private final Map<Integer, StartPosition> startsByShard = new HashMap<>();
    private @Nullable StartPosition defaultStart;
    private boolean isDefaultStartListed;
    private boolean checksSelection = true;
    private boolean keysOnly;
    private @Nullable Consumer<Key> effectListener;
    private @Nullable String quotaKeyName;
    private @Nullable Boolean requiresTables;
    private int bufferBytes = 2 << 20;

    private Builder() {}

    /** Adds a shard. Without any, the subscription is to all shards, also those added later. */
    public Builder shard(int shard) {
      shards.add(shard);
      return this;
    }

    /** Adds a table, given as {@code database.table}. */
    public Builder table(String table) {
      return table(TableName.parse(table));
    }

    /** Adds a table. Without any, the subscription is to all tables that the API key allows. */
    public Builder table(TableName table) {
      return select(TableSelection.of(table));
    }

    /** Adds a table, of which servers send only the selected rows and columns. */
    public Builder select(TableSelection table) {
      tables.add(table);
      return this;
    }

    /** Adds each element of {@code selection}. */
    public Builder select(Selection selection) {
      tables.addAll(selection.getElements());
      return this;
    }

    /**
     * Sets whether the subscription fails with {@code UNKNOWN_TABLE} if no subscribed shard has one
     * of its tables at the start. By default only a new snapshot does.
     */
    public Builder requireTables(boolean value) {
      requiresTables = value;
      return this;
    }

    /** Sets whether events omit their rows. */
    public Builder keysOnly(boolean value) {
      keysOnly = value;
      return this;
    }

    /** Sets the limit on received, unconsumed bytes per shard. The default is 2 MiB. */
    public Builder bufferBytes(int value) {
      if (value < 1) {
        throw new IllegalArgumentException("bufferBytes=" + value + " must be positive");
      }
      bufferBytes = value;
      return this;
    }

    /**
     * Sets a start position. A token or cursor applies to its own shard; earliest, latest and
     * snapshot apply to every shard that has no token or cursor.
     */
    public Builder from(StartPosition start) {
      Token token = start.getLogToken();
      if (token == null) {
        if (isDefaultStartListed && !start.equals(defaultStart)) {
          throw new IllegalArgumentException(
              "start positions %s and %s both apply to all shards without a token; use from(shard, start)"
                  .formatted(defaultStart, start));
        }
        defaultStart = start;
      } else {
        startsByShard.put(token.shard(), start);
      }
      return this;
    }

    /** Sets the start position of only {@code shard}. */
    public Builder from(int shard, StartPosition start) {
      Token token = start.getLogToken();
      if (token != null && token.shard() != shard) {
        throw new IllegalArgumentException("start is of shard " + token.shard() + ", not " + shard);
      }
      startsByShard.put(shard, start);
      return this;
    }

    /** Resumes the shard of {@code token} after that event. */
    public Builder from(Token token) {
      return from(StartPosition.after(token));
    }

    /**
     * Sets several start positions, such as those of {@link Subscription#getResumePositions}.
     *
     * @throws IllegalArgumentException if they, or later calls, name more than one of earliest,
     *     latest and snapshot, which do not identify their shards
     */
    public Builder from(Collection<StartPosition> starts) {
      for (StartPosition start : starts) {
        from(start);
        isDefaultStartListed |= start.getLogToken() == null;
      }
      return this;
    }

    /**
     * Passes the nodes' encoded cache effects to {@code listener}, on the client's event loop and
     * before their transactions are complete. For gateways; not part of the client's API.
     */
    public Builder effectListener(Consumer<Key> listener) {
      effectListener = listener;
      return this;
    }

    /**
     * Counts a snapshot for the API key {@code name}. For gateways; not part of the client's API.
     */
    public Builder quotaKeyName(String name) {
      quotaKeyName = name;
      return this;
    }

    /** Returns the request. */
    public SubscriptionRequest build() {
      return new SubscriptionRequest(this);
    }
  }
}

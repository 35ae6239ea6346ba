package io.tidemark.client;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.tidemark.client.internal.group.GroupOrigin;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.GroupRequest;
import io.tidemark.protocol.GroupStatus;
import io.tidemark.protocol.RetryableException;
import io.tidemark.protocol.Selection;
import io.tidemark.protocol.ShardFailedException;
import io.tidemark.protocol.StartPosition;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.row.TableName;
import io.tidemark.protocol.row.TableSchema;
import java.time.Duration;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Sends consumer group requests to several shards. A null {@code shard} means all shards. Each
 * shard answers independently, and a non-retryable error from any of them fails the result, except
 * one shard's own error for a heartbeat. Thread-safe.
 */
public final class GroupAdmin {
  /**
   * The shards' answers. Immutable and thread-safe.
   *
   * @param unavailableShards shards that did not answer; a change may or may not have reached them
   * @param failedShards shards that rejected a heartbeat while others accepted it
   */
  public record Report(
      List<GroupStatus> groups,
      List<Integer> unavailableShards,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) List<FailedShard> failedShards) {}

  /** One shard's permanent error. Immutable and thread-safe. */
  public record FailedShard(int shard, ErrorCode code, String message) {}

  private final TidemarkClient client;
  private final Duration timeout;

  /** Creates an instance that waits up to {@code timeout} for each shard. */
  public GroupAdmin(TidemarkClient client, Duration timeout) {
    this.client = client;
    this.timeout = timeout;
  }

  /** Lists the groups with their owners, offsets and lag. */
  public CompletableFuture<Report> listGroups(@Nullable Integer shard) {
    return sendRequests(shard, GroupRequest::list);
  }

  /**
   * Sets a group's offsets. Running members restart from there. Each status has the former offset.
   *
   * @param target earliest, latest, snapshot, an ISO 8601 time with an offset, or a token or
   *     cursor, which resets only its own shard
   */
  public CompletableFuture<Report> resetOffsets(
      String group, String target, @Nullable Integer shard) {
    return sendResets(group, target, shard, UnaryOperator.identity());
  }

  /** Returns the result or error that {@link #resetOffsets} would have, and changes nothing. */
  public CompletableFuture<Report> previewReset(
      String group, String target, @Nullable Integer shard) {
    return sendResets(group, target, shard, GroupRequest::toPreview);
  }

  private CompletableFuture<Report> sendResets(
      String group, String target, @Nullable Integer shard, UnaryOperator<GroupRequest> adapter) {
    if (!target.isEmpty() && Character.isDigit(target.charAt(0))) {
      Instant time = parseTime(target);
      return sendRequests(shard, each -> adapter.apply(GroupRequest.reset(each, group, time)));
    }
    StartPosition position = StartPosition.parse(target);
    Token token = position.getLogToken();
    Integer selectedShard = shard == null && token != null ? Integer.valueOf(token.shard()) : shard;
    return sendRequests(
        selectedShard, each -> adapter.apply(GroupRequest.reset(each, group, position)));
  }

  /**
   * Replaces the tables that a group's members must name, and keeps its offsets. Running members
   * with other tables stop with an error.
   *
   * @param tables empty for all tables
   */
  public CompletableFuture<Report> setTables(String group, List<TableName> tables) {
    return sendRequests(null, shard -> GroupRequest.setTables(shard, group, tables));
  }

  /** Like {@link #setTables}, with the rows and columns of each table. */
  public CompletableFuture<Report> setSelection(String group, Selection selection) {
    IntFunction<GroupRequest> requests =
        shard -> GroupRequest.setTables(shard, group, List.of()).withSelection(selection);
    // One shard's refusal must precede the change of another.
    return sendRequests(null, shard -> requests.apply(shard).toPreview())
        .thenCompose(unused -> sendRequests(null, requests));
  }

  /**
   * Sends a member's heartbeat to all shards, and sets the first offset of each one that it owns. A
   * shard counts as unavailable while that offset depends on a shard that did not answer. {@link
   * GroupConsumer} does this by itself.
   *
   * @param start the member's start, or null if it chooses one itself
   */
  public CompletableFuture<Report> sendHeartbeats(
      IntFunction<GroupRequest> heartbeats, StartPosition.@Nullable Named start) {
    return client.discoverShards().thenCompose(count -> sendHeartbeats(count, heartbeats, start));
  }

  private CompletableFuture<Report> sendHeartbeats(
      int shardCount, IntFunction<GroupRequest> heartbeats, StartPosition.@Nullable Named start) {
    var origin = new GroupOrigin(shardCount);
    long sendTimeNs = System.nanoTime();
    var results = startRequests(IntStream.range(0, shardCount), heartbeats);
    results.replaceAll(
        (shard, result) ->
            result.whenComplete(
                (statuses, error) -> {
                  if (error == null) {
                    statuses.forEach(
                        status -> origin.recordStatus(status, sendTimeNs, System.nanoTime()));
                  } else {
                    origin.recordFailure(shard);
                  }
                }));
    return collectResults(results, true)
        .thenCompose(report -> setFirstOffsets(report, origin, heartbeats, start));
  }

  /** Deletes a group that has no members. */
  public CompletableFuture<Report> deleteGroup(String group) {
    return sendRequests(null, shard -> GroupRequest.delete(shard, group));
  }

  /**
   * Takes all shards from the group's members, who stay in the group. The result completes once no
   * member can start a handler on a shard that has answered, which takes 3 s.
   */
  public CompletableFuture<Report> pauseGroup(String group) {
    return sendRequests(null, shard -> GroupRequest.pause(shard, group))
        .thenCompose(
            report ->
                new CompletableFuture<Report>()
                    .completeOnTimeout(
                        report, GroupRequest.SESSION_TIMEOUT_MS, TimeUnit.MILLISECONDS));
  }

  /** Lets the members of a paused group continue from its offsets. */
  public CompletableFuture<Report> resumeGroup(String group) {
    return sendRequests(null, shard -> GroupRequest.resume(shard, group));
  }

  /** Makes the group pass the change with {@code token}, and no other, without handling it. */
  public CompletableFuture<Report> skipEvent(String group, Token token) {
    return sendRequests(token.shard(), shard -> GroupRequest.skip(group, token));
  }

  /**
   * Merges a snapshot of {@code table} into the group's stream, and keeps its offsets. The table
   * must be one of the group's, and have a primary key.
   */
  public CompletableFuture<Report> backfillTable(String group, TableName table) {
    return client
        .discoverShards()
        .thenCompose(shardCount -> checkPrimaryKeys(table, shardCount))
        .thenCompose(
            unused -> sendRequests(null, shard -> GroupRequest.backfill(shard, group, table)));
  }

  /** Fails unless some shard has {@code table}, and it has a primary key wherever it exists. */
  private CompletableFuture<Void> checkPrimaryKeys(TableName table, int shardCount) {
    List<CompletableFuture<TableSchema>> schemas =
        IntStream.range(0, shardCount)
            .mapToObj(shard -> client.describeTable(shard, table))
            .toList();
    return CompletableFuture.allOf(schemas.toArray(CompletableFuture[]::new))
        .handle(
            (unused, failure) -> {
              var existing = schemas.stream().filter(schema -> !isUnknownTable(schema)).toList();
              for (CompletableFuture<TableSchema> schema :
                  existing.isEmpty() ? schemas : existing) {
                if (!schema.join().hasPrimaryKey()) {
                  throw TidemarkException.of(
                      ErrorCode.INVALID_REQUEST,
                      "table %s has no primary key, so a backfill would duplicate its rows"
                          .formatted(table));
                }
              }
              return null;
            });
  }

  private static boolean isUnknownTable(CompletableFuture<TableSchema> schema) {
    return schema
        .handle(
            (unused, failure) ->
                failure != null
                    && TidemarkException.unwrapFailure(failure) instanceof TidemarkException error
                    && error.getCode() == ErrorCode.UNKNOWN_TABLE)
        .join();
  }

  /** Sends one request per shard concurrently. */
  public CompletableFuture<Report> sendRequests(
      @Nullable Integer shard, IntFunction<GroupRequest> requestFactory) {
    CompletableFuture<IntStream> shards =
        shard == null
            ? client.discoverShards().thenApply(count -> IntStream.range(0, count))
            : CompletableFuture.completedFuture(IntStream.of(shard));
    return shards.thenCompose(all -> collectResults(startRequests(all, requestFactory), false));
  }

  private Map<Integer, CompletableFuture<List<GroupStatus>>> startRequests(
      IntStream shards, IntFunction<GroupRequest> requestFactory) {
    Map<Integer, CompletableFuture<List<GroupStatus>>> results = new TreeMap<>();
    shards.forEach(
        each -> results.put(each, client.sendGroupRequest(requestFactory.apply(each), timeout)));
    return results;
  }

  private CompletableFuture<Report> setFirstOffsets(
      Report report,
      GroupOrigin origin,
      IntFunction<GroupRequest> heartbeats,
      StartPosition.@Nullable Named start) {
    boolean canStart = origin.isKnown() || (start != null && start != StartPosition.Named.LATEST);
    CompletableFuture<List<GroupStatus>> unavailable =
        CompletableFuture.failedFuture(
            TidemarkException.of(ErrorCode.UNAVAILABLE, "a shard did not answer"));
    Map<Integer, CompletableFuture<List<GroupStatus>>> results = new TreeMap<>();
    report.unavailableShards().forEach(shard -> results.put(shard, unavailable));
    for (FailedShard failed : report.failedShards()) {
      results.put(
          failed.shard(),
          CompletableFuture.failedFuture(TidemarkException.of(failed.code(), failed.message())));
    }
    for (GroupStatus status : report.groups()) {
      GroupRequest request = heartbeats.apply(status.shard());
      var result = CompletableFuture.completedFuture(List.of(status));
      if (status.offset() == null && Objects.equals(status.owner(), request.member())) {
        result =
            canStart
                ? client.sendGroupRequest(
                    request.withStart(start, origin.getCreationTimeMs(status.shard())), timeout)
                : unavailable;
      }
      results.put(status.shard(), result);
    }
    return collectResults(results, true);
  }

  private static CompletableFuture<Report> collectResults(
      Map<Integer, CompletableFuture<List<GroupStatus>>> results, boolean allowsFailedShards) {
    return CompletableFuture.allOf(results.values().toArray(CompletableFuture[]::new))
        .handle((unused, error) -> mergeResults(results, allowsFailedShards));
  }

  static Report mergeResults(
      Map<Integer, CompletableFuture<List<GroupStatus>>> results, boolean allowsFailedShards) {
    List<FailedShard> failedShards = new ArrayList<>();
    List<GroupStatus> groups = new ArrayList<>();
    List<Integer> unavailableShards = new ArrayList<>();
    results.forEach(
        (shard, result) -> {
          try {
            groups.addAll(result.join());
          } catch (CompletionException e) {
            if (e.getCause() instanceof RetryableException) {
              unavailableShards.add(shard);
            } else if (allowsFailedShards
                && failedShards.size() < results.size() - 1
                && e.getCause() instanceof TidemarkException error
                && ShardFailedException.classifyError(shard, error)
                    instanceof ShardFailedException) {
              failedShards.add(new FailedShard(shard, error.getCode(), error.getMessage()));
            } else {
              throw e;
            }
          }
        });
    return new Report(
        List.copyOf(groups), List.copyOf(unavailableShards), List.copyOf(failedShards));
  }

  private static Instant parseTime(String text) {
    try {
      return OffsetDateTime.parse(text).toInstant();
    } catch (DateTimeParseException e) {
      throw TidemarkException.of(
          ErrorCode.INVALID_REQUEST, "a time must have the form 2027-01-31T09:00:00Z", e);
    }
  }
}

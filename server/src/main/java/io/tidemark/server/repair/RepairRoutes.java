package io.tidemark.server.repair;

import io.netty.handler.codec.http.HttpMethod;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.NodeRole;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.row.TableName;
import io.tidemark.server.http.ApiRequest;
import io.tidemark.server.http.ApiResponse;
import io.tidemark.server.http.HttpRouter;
import io.tidemark.server.http.JsonBody;
import io.tidemark.server.role.NodeControl;
import java.io.IOException;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The HTTP endpoints of {@code check} and {@code repair}. Repeating a request polls it.
 * Thread-safe.
 */
public final class RepairRoutes {
  public static final String CHECK_PATH = "/v1/admin/check";
  public static final String REPAIR_PATH = "/v1/admin/repair";

  private static final Logger LOGGER = LoggerFactory.getLogger(RepairRoutes.class);
  private static final int MAX_JOB_COUNT = 16;
  private static final int MAX_REQUEST_ID_LENGTH = 64;

  private final ShardCopies shard;
  private final RepairCoordinator coordinator;
  private final NodeControl control;
  private final ExecutorService executor;
  private final Map<String, PolledJob<CheckReport>> checksById = new HashMap<>();
  private final Map<String, PolledJob<String>> repairsById = new HashMap<>();
  private final Object checkLock = new Object();
  private final Object lookupLock = new Object();

  RepairRoutes(
      ShardCopies shard,
      RepairCoordinator coordinator,
      NodeControl control,
      ExecutorService executor) {
    this.control = control;
    this.shard = shard;
    this.coordinator = coordinator;
    this.executor = executor;
  }

  void addTo(HttpRouter router) {
    router.addRoute(HttpMethod.POST, CHECK_PATH, HttpRouter.Access.ADMIN_KEY, this::pollCheck);
    router.addRoute(HttpMethod.POST, REPAIR_PATH, HttpRouter.Access.ADMIN_KEY, this::pollRepair);
  }

  private CompletableFuture<ApiResponse> pollCheck(ApiRequest request) {
    String requestId = getRequestId(request.parseBody(List.of("request_id")));
    return pollJob(checksById, requestId, this::runCheck);
  }

  private CompletableFuture<ApiResponse> pollRepair(ApiRequest request) {
    JsonBody body = request.parseBody(List.of("request_id", "table", "from", "other_tables"));
    TableName table =
        ApiRequest.parseValue("table", () -> TableName.parse(body.getString("table")));
    Set<TableName> chosenTables = new TreeSet<>(Set.of(table));
    if (body.hasField("other_tables")) {
      for (String name : body.getStrings("other_tables")) {
        chosenTables.add(ApiRequest.parseValue("other_tables", () -> TableName.parse(name)));
      }
    }
    String sourceId = body.getString("from");
    if (!shard.context().listNodeIds().contains(sourceId)) {
      throw ApiRequest.createInvalidError("'from' must be one of " + shard.context().listNodeIds());
    }
    return pollJob(
        repairsById,
        getRequestId(body) + " " + sourceId + " " + table,
        job -> startRepair(job, table, chosenTables, sourceId));
  }

  private synchronized <T> CompletableFuture<ApiResponse> pollJob(
      Map<String, PolledJob<T>> jobsById, String jobId, Consumer<PolledJob<T>> starter) {
    jobsById.values().removeIf(PolledJob::isAbandoned);
    if (!jobsById.containsKey(jobId)) {
      checkCoordinator();
      if (jobsById.size() >= MAX_JOB_COUNT) {
        throw TidemarkException.of(
            ErrorCode.OVERLOADED, MAX_JOB_COUNT + " such requests are in progress");
      }
      PolledJob<T> job = new PolledJob<>();
      jobsById.put(jobId, job);
      executor.execute(() -> starter.accept(job));
    }
    return Objects.requireNonNull(jobsById.get(jobId))
        .poll()
        .whenComplete(
            (status, failure) -> {
              if (status == null || status.result() != null) {
                synchronized (this) {
                  jobsById.remove(jobId);
                }
              }
            })
        .thenApply(ApiResponse::ofJson);
  }

  private void checkCoordinator() {
    RepairContext context = shard.context();
    if (!context.isCoordinator()) {
      throw TidemarkException.of(
          ErrorCode.UNAVAILABLE,
          context.servingState().getRole() == NodeRole.PRIMARY
              ? "a node of the shard runs a release that cannot compare copies"
              : "node " + context.getNodeId() + " is not the primary");
    }
  }

  private void runCheck(PolledJob<CheckReport> job) {
    job.setDetail("waiting for another check");
    synchronized (checkLock) {
      job.setDetail("comparing definitions");
      try {
        if (!job.hasEnded()) {
          job.complete(checkAllCopies(job));
        }
      } catch (SQLException | IOException | InterruptedException e) {
        job.fail("the check failed: " + e.getMessage());
      } catch (ExecutionException | RuntimeException e) {
        LOGGER.warn("A check failed", e);
        job.fail(ErrorCode.INTERNAL, "the check failed: " + e);
      }
    }
  }

  private CheckReport checkAllCopies(PolledJob<CheckReport> job)
      throws SQLException, IOException, InterruptedException, ExecutionException {
    CheckReport report = new ShardCheck(shard, job, executor).run();
    for (String observerId : shard.context().observers().listObserverIds()) {
      report =
          report.addFindings(new ShardCheck(shard.withObserver(observerId), job, executor).run());
    }
    return report;
  }

  /** Checks the table's name before a switchover, which closes the writers' connections. */
  private void startRepair(
      PolledJob<String> job, TableName table, Set<TableName> chosenTables, String sourceId) {
    try {
      for (TableName chosenTable : chosenTables) {
        if (!isKnown(chosenTable)) {
          job.fail(ErrorCode.UNKNOWN_TABLE, "no copy has a table " + chosenTable);
          return;
        }
      }
      if (sourceId.equals(shard.context().getNodeId())) {
        LOGGER.info("An operator has chosen this node's copy of {}", table);
        coordinator.forceRepair(table, job);
      } else {
        checkOtherTables(sourceId, chosenTables);
        job.setDetail("moving the primary to node " + sourceId);
        job.fail(
            "the primary has moved to node "
                + control.forceSwitchover(sourceId, chosenTables).get());
      }
    } catch (SQLException
        | IOException
        | InterruptedException
        | ExecutionException
        | RuntimeException e) {
      job.fail("the repair did not start: " + e.getMessage());
    }
  }

  /** As the primary, the source would also answer for its other quarantined tables. */
  private void checkOtherTables(String sourceId, Set<TableName> chosenTables)
      throws IOException, InterruptedException {
    MarkRequest.Marks marks = shard.readMarks(sourceId);
    if (marks.awaitsClone()) {
      throw new IOException("node " + sourceId + " needs a clone");
    }
    List<TableName> otherTables =
        marks.marks().stream()
            .filter(mark -> !MarkRequest.Mark.isPrecautionary(mark))
            .map(MarkRequest.Mark::table)
            .filter(table -> !chosenTables.contains(table))
            .sorted()
            .toList();
    if (!otherTables.isEmpty()) {
      throw new IOException(
          "node %s has also quarantined %s; repair them first, or add each with --table if that node's copy is right"
              .formatted(sourceId, otherTables));
    }
  }

  private boolean isKnown(TableName table) throws SQLException, IOException, InterruptedException {
    if (ShardMarks.readMarks(shard).listTables().contains(table)) {
      return true;
    }
    synchronized (lookupLock) {
      try (CopyGroup copies = shard.openGroup("lookup", shard.context().listReplicaIds())) {
        copies.refreshSnapshots(copies.getLatestPosition());
        return DefinitionComparator.hasTable(copies, table);
      }
    }
  }

  private static String getRequestId(JsonBody body) {
    String requestId = body.getString("request_id");
    if (requestId.length() > MAX_REQUEST_ID_LENGTH) {
      throw ApiRequest.createInvalidError(
          "'request_id' has more than " + MAX_REQUEST_ID_LENGTH + " characters");
    }
    return requestId;
  }
}

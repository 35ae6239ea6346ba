package io.tidemark.server.fetch;

import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.server.fetch.FetchResponse.Status;
import io.tidemark.server.log.Lineage;
import io.tidemark.server.log.store.EntryId;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Follows one source of a shard's log, and moves to the next when it fails or cannot help. It takes
 * its clock and network as parameters, and starts no thread. Not thread-safe.
 */
public final class LogFetcher {
  private static final Duration RETRY_DELAY = Duration.ofMillis(200);

  /** The fetcher's source of time. */
  public interface Clock {
    Clock SYSTEM =
        new Clock() {
          @Override
          public long getTimeNs() {
            return System.nanoTime();
          }

          @Override
          public void sleep(Duration duration) throws InterruptedException {
            TimeUnit.NANOSECONDS.sleep(duration.toNanos());
          }
        };

    long getTimeNs();

    void sleep(Duration duration) throws InterruptedException;
  }

  /** A response, and the node that has the files of its base. Immutable. */
  public record Result(String nodeId, FetchResponse response) {}

  private final List<String> nodeIds;
  private final LogTransport transport;
  private final Clock clock;
  private final Duration timeout;
  private int sourceIndex;
  private int leaderIndex;
  private long knownForkTerm;

  /**
   * Creates a fetcher.
   *
   * @param nodeIds the sources, the preferred one first
   * @param timeout how long one fetch tries the sources
   */
  public LogFetcher(List<String> nodeIds, LogTransport transport, Clock clock, Duration timeout) {
    this.nodeIds = List.copyOf(nodeIds);
    this.transport = transport;
    this.clock = clock;
    this.timeout = timeout;
    leaderIndex = nodeIds.size() - 1;
  }

  /** Makes the next fetch ask {@code nodeId} first. */
  public void preferSource(String nodeId) {
    sourceIndex = nodeIds.indexOf(nodeId);
  }

  /**
   * Returns a leader's response if the request asks for that, and otherwise one whose status is not
   * {@code BEHIND}. {@code EXPIRED} costs the reader entries, so it is returned only once all
   * sources have said so or the timeout has passed, and from the source that retains most. A reader
   * without entries does not wait for a source that is down.
   *
   * @throws TidemarkException {@code UNAVAILABLE} after the timeout, or a refusal of the key
   */
  public Result fetchEntries(FetchRequest request) throws InterruptedException {
    long deadlineNs = clock.getTimeNs() + timeout.toNanos();
    while (true) {
      Map<String, String> failures = new TreeMap<>();
      List<Result> expirations = new ArrayList<>();
      Result result = askEachSource(request, failures, expirations);
      if (result != null) {
        return result;
      }
      boolean isLate = clock.getTimeNs() - deadlineNs >= 0;
      if (!expirations.isEmpty()
          && (failures.isEmpty() || isLate || request.previousId().equals(EntryId.NONE))) {
        result = Collections.min(expirations, Comparator.comparing(LogFetcher::getBaseId));
        sourceIndex = nodeIds.indexOf(result.nodeId());
        return result;
      }
      if (isLate) {
        throw TidemarkException.of(
            ErrorCode.UNAVAILABLE,
            "no %s of shard %d served its log within %d ms: %s"
                .formatted(
                    request.requiresLeader() ? "leader" : "node",
                    request.shard(),
                    timeout.toMillis(),
                    failures));
      }
      clock.sleep(RETRY_DELAY);
    }
  }

  /**
   * Returns the next part of a file of {@code nodeId}'s base, or null if that node cannot send it.
   * No other node has the same base, so the caller then fetches entries again.
   */
  public byte @Nullable [] fetchFile(String nodeId, FileRequest request)
      throws InterruptedException {
    long deadlineNs = clock.getTimeNs() + timeout.toNanos();
    while (true) {
      boolean isOverloaded;
      try {
        return transport.fetchFile(nodeId, request);
      } catch (IOException | TidemarkException e) {
        isOverloaded =
            e instanceof TidemarkException error && error.getCode() == ErrorCode.OVERLOADED;
      }
      clock.sleep(RETRY_DELAY);
      if (!isOverloaded || clock.getTimeNs() - deadlineNs >= 0) {
        return null;
      }
    }
  }

  /** Returns the first final response, and collects the others. */
  private @Nullable Result askEachSource(
      FetchRequest request, Map<String, String> failures, List<Result> expirations) {
    int firstIndex = request.requiresLeader() ? leaderIndex : sourceIndex;
    List<TidemarkException> refusals = new ArrayList<>();
    for (int count = 0; count < nodeIds.size(); count++) {
      int index = (firstIndex + count) % nodeIds.size();
      String nodeId = nodeIds.get(index);
      try {
        var result = new Result(nodeId, transport.fetchEntries(nodeId, request));
        FetchResponse.Header header = result.response().header();
        boolean hasMissedFork = hasMissedFork(header);
        if (request.requiresLeader()) {
          leaderIndex = index;
          return result;
        } else if (hasMissedFork) {
          failures.put(nodeId, "it has missed the fork of term " + knownForkTerm);
        } else if (header.status() == Status.EXPIRED) {
          expirations.add(result);
        } else if (isLagging(request, result.response())) {
          failures.put(nodeId, "its log ends at " + header.commit().id());
        } else {
          sourceIndex = index;
          return result;
        }
      } catch (IOException e) {
        failures.put(nodeId, String.valueOf(e.getMessage()));
      } catch (TidemarkException e) {
        failures.put(nodeId, e.getCode() + ": " + e.getMessage());
        if (!e.isRetryable()) {
          refusals.add(e);
        }
      }
    }
    // One node can have an earlier release, or another key while it is being changed.
    if (refusals.size() == nodeIds.size()) {
      throw refusals.get(0);
    }
    return null;
  }

  /** Such a source would send discarded entries again after the reader has rewound. */
  private boolean hasMissedFork(FetchResponse.Header header) {
    if (header.status() == Status.OTHER_LOG) {
      return false;
    }
    long forkTerm = new Lineage(header.genesisId(), header.forks()).getLastForkTerm();
    knownForkTerm = Math.max(knownForkTerm, forkTerm);
    return forkTerm < knownForkTerm;
  }

  /** A source that is cut off from its leader would otherwise hold a reader at its own end. */
  private static boolean isLagging(FetchRequest request, FetchResponse response) {
    FetchResponse.Header header = response.header();
    return switch (header.status()) {
      case BEHIND -> true;
      case OK -> !header.isCurrent() && request.maxBytes() > 0 && response.entries().isEmpty();
      case OTHER_LOG -> !header.isCurrent();
      case MISMATCH, EXPIRED -> false;
    };
  }

  private static EntryId getBaseId(Result result) {
    return Objects.requireNonNull(result.response().header().base()).id();
  }
}

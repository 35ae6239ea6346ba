package io.tidemark.server.read;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.tidemark.protocol.task.TaskGuard;
import io.tidemark.protocol.wire.ReadRequest;
import io.tidemark.server.cache.RowSet;
import io.tidemark.server.change.ChangeIndex;
import io.tidemark.server.change.ChangeWindowLoader;
import io.tidemark.server.limit.MemoryBudget;
import io.tidemark.server.read.ChildTableModel.Feature;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

/** Compares overlaid results with a model that keeps the state at every position. */
class ChangeOverlayTest {
  private static final int READ_COUNT = 300;

  private static final class Schedule {
    final Random random;
    final ChildTableModel model;
    final ChangeOverlay overlay;

    Schedule(long seed, Set<Feature> features, long historyBytes, long indexBytes) {
      random = new Random(seed);
      model = new ChildTableModel(random, features);
      var changes = new ChangeIndex(model.transactions::get, historyBytes);
      var windows = new ChangeWindowLoader(changes, model.transactions::get, null, indexBytes, 0);
      overlay =
          new ChangeOverlay(
              changes,
              windows,
              Runnable::run,
              1 << 20,
              new MemoryBudget(new SimpleMeterRegistry()).getAccount("overlays", 1 << 20));
      overlay.advanceIndex(0);
    }

    /** Checks every resolved result, and returns the number of reads that were resolved in full. */
    int runReads() {
      int resolvedCount = 0;
      for (int readIndex = 0; readIndex < READ_COUNT; readIndex++) {
        for (int count = random.nextInt(4); count > 0; count--) {
          model.commitTransaction();
        }
        int token = drawPosition(4);
        List<QueryResult> queried =
            Stream.generate(this::runQuery).limit(1 + random.nextInt(3)).toList();
        var future = overlay.advanceResults(queried, token);
        overlay.advanceIndex(model.getLastPosition());
        List<QueryResult> results = future.getNow(List.of());
        for (int index = 0; index < queried.size(); index++) {
          QueryResult result = results.get(index);
          if (!result.equals(queried.get(index))) {
            assertThat(result.lowerBound()).isEqualTo(QueryResult.findUpperBound(queried, token));
            assertThat(result.rows().rows())
                .isEqualTo(model.selectRows(result.request(), result.lowerBound()));
          }
        }
        resolvedCount += QueryResult.isOneState(results, token) ? 1 : 0;
      }
      return resolvedCount;
    }

    QueryResult runQuery() {
      int lowerBound = drawPosition(random.nextInt(5) == 0 ? 400 : 6);
      int statePosition = random.nextInt(lowerBound, model.getLastPosition() + 1);
      int upperBound = random.nextInt(statePosition, model.getLastPosition() + 1);
      ReadRequest request = model.drawRequest();
      return new QueryResult(
          request,
          new RowSet(
              model.schema, model.policy, model.selectRows(request, statePosition), upperBound),
          lowerBound);
    }

    int drawPosition(int maxLag) {
      return Math.max(0, model.getLastPosition() - random.nextInt(maxLag));
    }
  }

  @Property(tries = 300, seed = "20270108")
  void resolvedResultEqualsTheStateAtItsPosition(@ForAll long seed, @ForAll Set<Feature> features) {
    long failureCount = TaskGuard.getFailureCount();
    assertThat(new Schedule(seed, features, 1 << 20, 1 << 20).runReads())
        .isGreaterThan(READ_COUNT / 10);
    assertThat(TaskGuard.getFailureCount()).isEqualTo(failureCount);
  }

  @Property(tries = 20, seed = "20270108")
  void exactKeysAndCascadesNeverNeedTheApplier(@ForAll long seed) {
    assertThat(new Schedule(seed, Set.of(), 1 << 20, 1 << 20).runReads()).isEqualTo(READ_COUNT);
  }

  @Property(tries = 20, seed = "20270108")
  void onlyLongRangesAreUnresolvedAtTheMemoryLimits(
      @ForAll long seed, @ForAll boolean limitsHistory) {
    Schedule schedule =
        limitsHistory
            ? new Schedule(seed, Set.of(), 3_000, 1 << 20)
            : new Schedule(seed, Set.of(), 1 << 20, 30_000);
    assertThat(schedule.runReads()).isBetween(READ_COUNT / 2, READ_COUNT - 1);
  }

  @Test
  void restartLeavesWaitingResultsUnresolved() {
    Schedule schedule = new Schedule(1, Set.of(), 1 << 20, 1 << 20);
    List<QueryResult> queried = List.of(schedule.runQuery());
    var future = schedule.overlay.advanceResults(queried, 1);
    assertThat(future).isNotDone();
    schedule.overlay.handleInvalidation();
    assertThat(future).isCompletedWithValue(queried);
  }
}

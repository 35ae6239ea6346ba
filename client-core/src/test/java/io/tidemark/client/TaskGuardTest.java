package io.tidemark.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.client.internal.transport.NettyTransport;
import io.tidemark.protocol.task.GuardedScheduler;
import io.tidemark.protocol.task.TaskGuard;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class TaskGuardTest {
  /** A process whose dedicated thread fails, and whose shutdown hook would never end. */
  static final class FailingProcess {
    public static void main(String[] arguments) throws InterruptedException {
      Runtime.getRuntime().addShutdownHook(new Thread(new CompletableFuture<>()::join));
      TaskGuard.createThread("failing", TaskGuardTest::throwError).start();
      Thread.currentThread().join();
    }
  }

  static Stream<ScheduledExecutorService> createSchedulers() {
    return Stream.of(
        new GuardedScheduler("test", 1), NettyTransport.createEventLoopGroup(1, "test"));
  }

  @ParameterizedTest
  @MethodSource("createSchedulers")
  void timersSurviveAndReportFailures(ScheduledExecutorService scheduler)
      throws InterruptedException {
    long initialFailureCount = TaskGuard.getFailureCount();
    CountDownLatch remainingRuns = new CountDownLatch(4);
    try {
      scheduler.schedule(TaskGuardTest::throwError, 0, TimeUnit.MILLISECONDS);
      scheduler.scheduleWithFixedDelay(
          () -> {
            remainingRuns.countDown();
            if (remainingRuns.getCount() > 0) {
              throwError();
            }
          },
          1,
          1,
          TimeUnit.MILLISECONDS);

      assertThat(remainingRuns.await(30, TimeUnit.SECONDS)).isTrue();
      assertThat(TaskGuard.getFailureCount() - initialFailureCount).isEqualTo(4);
    } finally {
      scheduler.shutdown();
    }
  }

  @Test
  void failedItemDoesNotSkipTheOthersEvenIfItsHandlerFails() {
    List<Integer> quotients = new ArrayList<>();
    List<Integer> failedDivisors = new ArrayList<>();

    TaskGuard.forEachGuarded(
        List.of(1, 0, 2),
        divisor -> quotients.add(2 / divisor),
        divisor -> {
          failedDivisors.add(divisor);
          throwError();
        });

    assertThat(quotients).containsExactly(2, 1);
    assertThat(failedDivisors).containsExactly(0);
  }

  @Test
  void failedDedicatedThreadEndsTheProcess() throws Exception {
    Process process =
        new ProcessBuilder(
                System.getProperty("java.home") + "/bin/java",
                "-cp",
                System.getProperty("java.class.path"),
                FailingProcess.class.getName())
            .start();
    try {
      assertThat(process.waitFor(60, TimeUnit.SECONDS)).isTrue();
      assertThat(process.exitValue()).isEqualTo(TaskGuard.FAILURE_EXIT_STATUS);
    } finally {
      process.destroyForcibly();
    }
  }

  private static void throwError() {
    throw new StackOverflowError("injected");
  }
}

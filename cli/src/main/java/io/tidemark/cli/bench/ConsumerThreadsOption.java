package io.tidemark.cli.bench;

import picocli.CommandLine.Option;

/** The {@code --consumer-threads} option, as a picocli mixin. Not thread-safe. */
final class ConsumerThreadsOption {
  @Option(
      names = "--consumer-threads",
      paramLabel = "N",
      description =
          "I/O threads that this process's consumers share; job subscribers and replays share as many again. With several for each, a consumer divides its shards among them, at least 16 to a thread. Default: half of the cores.")
  private int threadCount = Math.max(1, Runtime.getRuntime().availableProcessors() / 2);

  /** Returns the value, or throws {@link IllegalArgumentException} if it is invalid. */
  int getThreadCount() {
    if (threadCount < 1) {
      throw new IllegalArgumentException(
          "--consumer-threads is " + threadCount + "; expected at least 1");
    }
    return threadCount;
  }
}

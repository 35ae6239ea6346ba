package io.tidemark.cli.bench;

import io.tidemark.cli.support.BaseCommand;
import io.tidemark.cli.support.CommandException;
import io.tidemark.protocol.json.Json;
import io.tidemark.testkit.check.HistoryChecker;
import io.tidemark.testkit.check.Verdict;
import io.tidemark.testkit.history.History;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Checks a history file. Not thread-safe. */
@Command(
    name = "verify",
    description = "Check a history, as 'bench --history' records it, against the promises.")
public final class VerifyCommand extends BaseCommand {
  @Parameters(paramLabel = "FILE", description = "The history.")
  private Path historyFile;

  @Option(
      names = "--max-delay",
      paramLabel = "TIME",
      description =
          "The longest delay that a shard may show during another shard's fault. Default: 1s.")
  private Duration maxDelay = HistoryChecker.DEFAULT_MAX_DELAY;

  @Option(names = "--json", description = "Print the verdict as JSON.")
  private boolean isJson;

  @Override
  protected void run() throws IOException {
    if (!Files.isRegularFile(historyFile)) {
      throw new CommandException(historyFile + " is not a regular file");
    }
    Verdict verdict = HistoryChecker.checkHistory(History.ofFile(historyFile), maxDelay);
    printResult(
        isJson ? Json.MAPPER.writeValueAsString(verdict) : verdict.formatText().stripTrailing());
    checkPassed(verdict);
  }

  static void checkPassed(Verdict verdict) {
    if (verdict.wrongCount() > 0) {
      throw new CommandException("the history violates the promises");
    }
  }
}

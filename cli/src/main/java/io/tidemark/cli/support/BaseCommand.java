package io.tidemark.cli.support;

import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Supplier;
import picocli.CommandLine;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** A command that succeeds unless it throws. An instance runs once, on one thread. */
public abstract class BaseCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

  /** Runs the command. */
  protected abstract void run() throws Exception;

  @Override
  public final Integer call() throws Exception {
    run();
    return CommandLine.ExitCode.OK;
  }

  /** Returns the arguments of this process, from the command's name on. */
  protected final List<String> getArguments() {
    return spec.root().commandLine().getParseResult().originalArgs();
  }

  /** Prints a line to stdout. */
  protected final void printResult(String line) {
    spec.commandLine().getOut().println(line);
  }

  /** Prints a line to stderr. */
  protected final void printProgress(String line) {
    spec.commandLine().getErr().println(line);
  }

  /** Ends the command with {@code message} and exit status 2 unless {@code condition} holds. */
  protected final void checkUsage(boolean condition, String message) {
    if (!condition) {
      throw new ParameterException(spec.commandLine(), message);
    }
  }

  /** Runs {@code parser}, and reports its {@link IllegalArgumentException} as a usage error. */
  protected final <T> T parseArgument(Supplier<T> parser) {
    try {
      return parser.get();
    } catch (IllegalArgumentException e) {
      throw new ParameterException(spec.commandLine(), e.getMessage(), e);
    }
  }
}

package io.tidemark.cli;

import io.tidemark.cli.support.CommandException;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.server.config.ConfigException;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.sql.SQLException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;

/** Turns exceptions into a message on stderr and an exit status. Thread-safe. */
final class ErrorReporter {
  private ErrorReporter() {}

  static int reportUsageError(ParameterException error, String[] unusedArguments) {
    CommandLine command = error.getCommandLine();
    PrintWriter errorOutput = command.getErr();
    errorOutput.println("tidemark: " + error.getMessage());
    if (!command.getSubcommands().isEmpty()) {
      command.usage(errorOutput);
    } else {
      CommandLine.UnmatchedArgumentException.printSuggestions(error, errorOutput);
      errorOutput.printf("Run '%s --help' for usage.%n", command.getCommandSpec().qualifiedName());
    }
    return CommandLine.ExitCode.USAGE;
  }

  static int reportFailure(Exception error, CommandLine command, ParseResult unusedParseResult) {
    String message = describeExpectedFailure(error);
    if (message == null) {
      error.printStackTrace(command.getErr());
    } else {
      command.getErr().println("tidemark: " + message);
    }
    return CommandLine.ExitCode.SOFTWARE;
  }

  /** Returns null for an exception that indicates a defect, which needs its stack trace. */
  private static @Nullable String describeExpectedFailure(Throwable error) {
    if (error instanceof TidemarkException tidemarkError) {
      return tidemarkError.getCode() + ": " + error.getMessage();
    } else if (error instanceof NoSuchFileException) {
      return error.getMessage() + ": no such file or directory";
    } else if (error instanceof AccessDeniedException) {
      return error.getMessage() + ": permission denied";
    } else if (error instanceof FileAlreadyExistsException) {
      return error.getMessage() + ": a file of this name exists";
    } else if (error instanceof UncheckedIOException || error instanceof ExecutionException) {
      return error.getCause() == null ? null : describeExpectedFailure(error.getCause());
    }
    boolean isExpected =
        error instanceof CommandException
            || error instanceof ConfigException
            || error instanceof IOException
            || error instanceof SQLException
            || error instanceof TimeoutException;
    return isExpected ? error.getMessage() : null;
  }
}

package io.tidemark.cli.support;

/**
 * A failure whose message is complete for the user. The command exits with status 1. Not
 * thread-safe.
 */
public final class CommandException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  public CommandException(String message) {
    super(message);
  }

  public CommandException(String message, Throwable cause) {
    super(message, cause);
  }
}

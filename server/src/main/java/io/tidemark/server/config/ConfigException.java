package io.tidemark.server.config;

/**
 * An unreadable or invalid configuration file. The message names the file, line and key. Not
 * thread-safe.
 */
public final class ConfigException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  public ConfigException(String message) {
    super(message);
  }

  public ConfigException(String message, Throwable cause) {
    super(message, cause);
  }
}

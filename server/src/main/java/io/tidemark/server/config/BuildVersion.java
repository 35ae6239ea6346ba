package io.tidemark.server.config;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Properties;

/** The version of the running program, which differs between commits. Thread-safe. */
public final class BuildVersion {
  /** It is in the {@code cli} module, so that a commit causes no compilation of the others. */
  private static final String RESOURCE_NAME = "/io/tidemark/build.properties";

  private static final String VERSION = readVersion();

  private BuildVersion() {}

  /**
   * Returns a version such as {@code 0.1.0-202701101230-ge2265c8d}, or {@code unknown} if the
   * {@code cli} module is not on the class path.
   */
  public static String getVersion() {
    return VERSION;
  }

  private static String readVersion() {
    Properties properties = new Properties();
    try (InputStream resource = BuildVersion.class.getResourceAsStream(RESOURCE_NAME)) {
      if (resource != null) {
        properties.load(resource);
      }
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read the resource " + RESOURCE_NAME, e);
    }
    return properties.getProperty("version", "unknown");
  }
}

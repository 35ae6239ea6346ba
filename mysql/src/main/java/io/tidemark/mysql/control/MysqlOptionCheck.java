package io.tidemark.mysql.control;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;

/** Has {@code mysqld} check the names and values of options, without a server. Stateless. */
public final class MysqlOptionCheck {
  private static final String ERROR_TAG = "[ERROR]";

  private MysqlOptionCheck() {}

  /**
   * Throws {@link IllegalArgumentException} if {@code installation} rejects {@code userOptions}.
   */
  public static void checkOptions(MysqlInstallation installation, Map<String, String> userOptions)
      throws IOException, InterruptedException {
    Path directory = Files.createTempDirectory("tidemark-options-");
    try {
      Map<String, String> options = MysqlOptions.mergeTuningOptions(userOptions);
      // Only a server with data knows its components, whose options have a dot.
      options.keySet().removeIf(name -> name.contains("."));
      options.put(
          "plugin_load", Objects.requireNonNull(MysqlOptions.STARTUP_OPTIONS.get("plugin_load")));
      options.put("basedir", installation.getHomeDirectory().toString());
      options.put("datadir", directory.toString());
      options.put("user", System.getProperty("user.name"));
      Path file =
          Files.writeString(
              directory.resolve("my.cnf"), MysqlOptions.formatOptionFile("mysqld", options));
      Process process =
          new ProcessBuilder(
                  installation.serverProgram().toString(),
                  "--defaults-file=" + file,
                  "--validate-config")
              .redirectErrorStream(true)
              .start();
      String output = new String(process.getInputStream().readAllBytes(), UTF_8);
      if (process.waitFor() != 0) {
        throw new IllegalArgumentException(
            "MySQL %s rejects an option: %s"
                .formatted(installation.version(), summarizeErrors(output)));
      }
    } finally {
      DurableFiles.deleteRecursively(directory);
    }
  }

  private static String summarizeErrors(String output) {
    return output
        .lines()
        .filter(
            line ->
                !line.endsWith("Aborting")
                    && (line.contains(ERROR_TAG) || !output.contains(ERROR_TAG)))
        .map(line -> line.replaceFirst("^.*?\\[Server] ", ""))
        .collect(Collectors.joining(" "));
  }
}

package io.tidemark.it.fault;

import io.tidemark.it.support.TestCluster;
import io.tidemark.server.config.NodeSpec;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

/** Searches the log files of a cluster's nodes. Thread-safe. */
record NodeLogs(TestCluster cluster) {
  /** Returns each line that contains a match of {@code regex}, after its node's id and a colon. */
  List<String> findLines(String regex) throws IOException {
    List<String> lines = new ArrayList<>();
    for (NodeSpec node : cluster.getConfig().getNodes()) {
      // A killed process can leave an incomplete character, which Files.readString rejects.
      new String(Files.readAllBytes(cluster.getLogFile(node.id())), StandardCharsets.UTF_8)
          .lines()
          .map(line -> node.id() + ": " + line)
          .filter(Pattern.compile(regex).asPredicate())
          .forEach(lines::add);
    }
    return lines;
  }

  /** Returns the timestamp of a line from {@link #findLines}. */
  static Instant parseTime(String line) {
    return Instant.parse(line.split(" ", 3)[1]);
  }
}

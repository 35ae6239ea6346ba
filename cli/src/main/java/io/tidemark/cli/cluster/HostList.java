package io.tidemark.cli.cluster;

import io.tidemark.cli.support.CommandException;
import io.tidemark.server.config.NodeSpec;
import io.tidemark.server.config.ShardSpec;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.yaml.snakeyaml.reader.UnicodeReader;

/** Reads the host list of {@code cluster init}. Thread-safe. */
final class HostList {
  private static final Pattern HOST = Pattern.compile("[^\\s\\h,;\"]+");

  private HostList() {}

  /**
   * Returns the hosts of {@code file}, of which each consecutive three form a shard. All lines hold
   * one host, or all hold three. Blank lines and text after {@code #} are ignored.
   */
  static List<String> read(Path file) throws IOException {
    List<String> lines;
    try (BufferedReader reader =
        new BufferedReader(new UnicodeReader(Files.newInputStream(file)))) {
      lines = reader.lines().toList();
    }
    List<String> hosts = new ArrayList<>();
    int hostsPerLine = 0;
    for (int index = 0; index < lines.size(); index++) {
      try {
        List<String> lineHosts = parseLine(lines.get(index));
        if (hosts.isEmpty()) {
          hostsPerLine = lineHosts.size() == 1 ? 1 : ShardSpec.NODES_PER_SHARD;
        }
        if (!lineHosts.isEmpty() && lineHosts.size() != hostsPerLine) {
          throw new IllegalArgumentException(
              "expected " + hostsPerLine + " host(s) on each line, found " + lineHosts);
        }
        hosts.addAll(lineHosts);
      } catch (IllegalArgumentException e) {
        throw new CommandException(file + ":" + (index + 1) + ": " + e.getMessage(), e);
      }
    }
    if (hosts.isEmpty() || hosts.size() % ShardSpec.NODES_PER_SHARD != 0) {
      throw new CommandException(
          file
              + ": expected three hosts per shard and no header, found "
              + hosts.size()
              + " hosts");
    }
    return hosts;
  }

  private static List<String> parseLine(String line) {
    return HOST.matcher(line.replaceFirst("#.*", ""))
        .results()
        .map(match -> NodeSpec.checkHost(match.group()))
        .toList();
  }
}

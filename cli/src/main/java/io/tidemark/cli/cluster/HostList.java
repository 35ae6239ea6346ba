package io.tidemark.cli.cluster;

import io.tidemark.cli.support.CommandException;
import io.tidemark.server.config.ShardSpec;
import io.tidemark.server.config.TextFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Reads the host list of {@code cluster init}. Thread-safe. */
final class HostList {
  private static final Pattern HOST = Pattern.compile("[^\\s\\h,;\"]+");

  /**
   * Forms of a column title: a name without a domain, a name without a digit, and a known title.
   */
  private static final List<Predicate<String>> TITLE_FORMS =
      Stream.of(
              "(?!localhost$)[^.:]+",
              "(?!localhost$)[a-z-]+",
              "(primary|replica|leader|follower|master|slave|source|secondary|standby"
                  + "|host|name|node|server|machine|address|ip|zone|az|rack|-)++[0-9]*[a-z]?")
          .map(form -> Pattern.compile(form, Pattern.CASE_INSENSITIVE).asMatchPredicate())
          .toList();

  private HostList() {}

  /**
   * Returns the hosts of {@code file}, as HOST or HOST@ZONE, of which each consecutive three form a
   * shard. All lines hold one host, or all hold three. Blank lines and text after {@code #} are
   * ignored.
   */
  static List<Machine> read(Path file) throws IOException {
    List<String> lines = TextFiles.readText(file).lines().toList();
    List<Machine> hosts = new ArrayList<>();
    int hostsPerLine = 0;
    for (int index = 0; index < lines.size(); index++) {
      try {
        List<Machine> lineHosts = parseLine(lines.get(index));
        if (hosts.isEmpty()) {
          hostsPerLine = lineHosts.size() == 1 ? 1 : ShardSpec.NODES_PER_SHARD;
        }
        if (!lineHosts.isEmpty() && lineHosts.size() != hostsPerLine) {
          throw new IllegalArgumentException(
              "expected " + hostsPerLine + " host(s) on each line, found " + lineHosts);
        }
        hosts.addAll(lineHosts);
      } catch (IllegalArgumentException e) {
        throw createLineError(file, index, e);
      }
    }
    if (hosts.isEmpty() || hosts.size() % ShardSpec.NODES_PER_SHARD != 0) {
      throw new CommandException(
          file
              + ": expected three hosts per shard and no header, found "
              + hosts.size()
              + " hosts");
    }
    checkNoHeader(file, hosts.stream().map(Machine::host).toList());
    return hosts;
  }

  /** Returns the hosts of {@code file}, which may have any number on each line. */
  static List<Machine> readUngrouped(Path file) throws IOException {
    List<String> lines = TextFiles.readText(file).lines().toList();
    List<Machine> hosts = new ArrayList<>();
    for (int index = 0; index < lines.size(); index++) {
      try {
        hosts.addAll(parseLine(lines.get(index)));
      } catch (IllegalArgumentException e) {
        throw createLineError(file, index, e);
      }
    }
    return hosts;
  }

  private static CommandException createLineError(Path file, int index, Exception cause) {
    return new CommandException(file + ":" + (index + 1) + ": " + cause.getMessage(), cause);
  }

  /** Column titles are valid host names, so a header is detected by a form that no host shares. */
  private static void checkNoHeader(Path file, List<String> hosts) {
    List<String> firstNames = hosts.subList(0, ShardSpec.NODES_PER_SHARD);
    List<String> otherNames = hosts.subList(ShardSpec.NODES_PER_SHARD, hosts.size());
    for (Predicate<String> form : TITLE_FORMS) {
      if (!otherNames.isEmpty()
          && firstNames.stream().allMatch(form)
          && otherNames.stream().noneMatch(form)) {
        throw new CommandException(
            file
                + ": "
                + firstNames
                + " looks like a header; start that line with #,"
                + " or, if these are hosts, write their fully qualified names or IP addresses");
      }
    }
  }

  private static List<Machine> parseLine(String line) {
    return HOST.matcher(line.replaceFirst("#.*", ""))
        .results()
        .map(match -> Machine.parse(match.group()))
        .toList();
  }
}

package io.tidemark.it.operator;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/** The directives of a unit file, to run its service without a service manager. Immutable. */
record SystemdUnit(List<String> lines) {
  static SystemdUnit load(Path file) throws IOException {
    return new SystemdUnit(Files.readAllLines(file));
  }

  String getValue(String directive) {
    return lines.stream()
        .filter(line -> line.startsWith(directive + "="))
        .map(line -> line.substring(directive.length() + 1))
        .findFirst()
        .orElseThrow(() -> new AssertionError("the unit has no directive " + directive));
  }

  /**
   * Returns {@code ExecStart} with the unit's environment, limits and umask.
   *
   * @param replacements the values of specifiers and installation paths in {@code ExecStart}
   */
  ProcessBuilder createProcessBuilder(Map<String, String> replacements) {
    String setup =
        "umask %s; ulimit -n %s 2>/dev/null; exec \"$@\""
            .formatted(getValue("UMask"), getValue("LimitNOFILE"));
    ProcessBuilder builder = new ProcessBuilder("sh", "-c", setup, "sh");
    if (getValue("NoNewPrivileges").equals("yes")) {
      builder.command().addAll(List.of("setpriv", "--no-new-privs"));
    }
    for (String word : getValue("ExecStart").split(" ", -1)) {
      String argument = word;
      for (Map.Entry<String, String> replacement : replacements.entrySet()) {
        argument = argument.replace(replacement.getKey(), replacement.getValue());
      }
      builder.command().add(argument);
    }
    String[] assignment = getValue("Environment").split("=", 2);
    builder.environment().clear();
    builder
        .environment()
        .put("PATH", "/usr/local/sbin:/usr/local/bin:/usr/sbin:/usr/bin:/sbin:/bin");
    builder.environment().put(assignment[0], assignment[1]);
    return builder.directory(new File("/"));
  }
}

package io.tidemark.it.schema;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.net.URISyntaxException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * A script in the resource directory {@code sql-cases}, which creates the database of its own name.
 * Comments of the form {@code -- Name: value} configure {@link SqlCasesIT}:
 *
 * <ul>
 *   <li>{@code Encoding}: the file's character set, if it is not UTF-8
 *   <li>{@code Query}, followed by any number of {@code Row}: what each copy must return
 *   <li>{@code Events}: the operation and table of each event that names a table
 *   <li>{@code Quarantine}: {@code required} or {@code allowed}; by default there must be none
 *   <li>{@code Option}: a MySQL option, which takes a cluster of its own
 *   <li>{@code Replica}: all statements but the first run on a replica
 * </ul>
 */
record SqlCase(Path file, String characterSet, List<String> lines) {
  static List<SqlCase> loadAll(String resourceDirectory) throws IOException, URISyntaxException {
    List<SqlCase> cases = new ArrayList<>();
    try (Stream<Path> files =
        Files.list(Path.of(SqlCase.class.getResource(resourceDirectory).toURI()))) {
      for (Path file : files.sorted().toList()) {
        Optional<String> encoding =
            new SqlCase(file, "", Files.readAllLines(file, ISO_8859_1)).findValue("Encoding");
        cases.add(
            new SqlCase(
                file,
                encoding.orElse("utf8mb4"),
                Files.readAllLines(file, Charset.forName(encoding.orElse("UTF-8")))));
      }
    }
    return cases;
  }

  String getDatabase() {
    return file.getFileName().toString().replace(".sql", "");
  }

  Optional<String> findValue(String name) {
    return lines.stream().flatMap(line -> parseValue(line, name).stream()).findFirst();
  }

  Map<String, List<String>> getExpectedRowsByQuery() {
    Map<String, List<String>> rowsByQuery = new LinkedHashMap<>();
    List<String> rows = new ArrayList<>();
    for (String line : lines) {
      Optional<String> query = parseValue(line, "Query");
      if (query.isPresent()) {
        rows = new ArrayList<>();
        rowsByQuery.put(query.get(), rows);
      }
      parseValue(line, "Row").ifPresent(rows::add);
    }
    return rowsByQuery;
  }

  List<String> getSqlLines() {
    return lines.stream().filter(line -> !line.startsWith("--")).toList();
  }

  @Override
  public String toString() {
    return getDatabase();
  }

  private static Optional<String> parseValue(String line, String name) {
    String prefix = "-- " + name + ": ";
    return line.startsWith(prefix)
        ? Optional.of(line.substring(prefix.length()))
        : Optional.empty();
  }
}

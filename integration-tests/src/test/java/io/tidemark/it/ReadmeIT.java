package io.tidemark.it;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.cli.cluster.LocalCluster;
import io.tidemark.cli.support.Polling;
import io.tidemark.it.support.CommandResult;
import io.tidemark.it.support.Launcher;
import io.tidemark.it.support.TestCluster;
import io.tidemark.mysql.testing.TestPorts;
import io.tidemark.protocol.NodeRole;
import io.tidemark.protocol.json.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Runs the commands and the Java consumer of the README's tutorial, extracted from its text. Only
 * paths and ports are replaced.
 */
class ReadmeIT {
  private static final String TUTORIAL_SECTION = "\n## Your first consumer\n(.*?)\n## ";

  private static final String CASCADE_SQL =
      "USE shop; CREATE TABLE carts (id BIGINT KEY) SELECT 7 id;"
          + " ALTER TABLE orders ADD FOREIGN KEY (id) REFERENCES carts (id) ON DELETE CASCADE;"
          + " DELETE FROM carts";

  @TempDir private Path workingDirectory;
  private Path dataDirectory;
  private String tutorial;

  @BeforeEach
  void extractTutorial() throws IOException {
    dataDirectory = workingDirectory.resolve("shop");
    int basePort = TestPorts.reserveRange(LocalCluster.PORTS_PER_SHARD);
    String readme = Files.readString(Launcher.PROJECT_DIRECTORY.resolve("README.md"));
    String section = findMatches(TUTORIAL_SECTION, readme).get(0);
    assertThat(section).contains("cluster start --data-dir /tmp/shop\n");
    tutorial =
        section
            .replace("/tmp/shop", "'" + dataDirectory + "'")
            .replace("cluster start", "cluster start --base-port " + basePort);
  }

  @AfterEach
  void deleteCluster() throws IOException {
    if (Files.exists(dataDirectory)) {
      LocalCluster.openTemporary(dataDirectory).close();
    }
  }

  @Test
  void tutorialPrintsTheRowAndTheDocumentedEvent() throws Exception {
    Files.writeString(
        workingDirectory.resolve(findMatches("Save this as `(.*?)`", tutorial).get(0)),
        findCodeBlocks("java").get(0));

    String output = runUntilPrinted(String.join("", findCodeBlocks("sh")), "PAID");
    String cascadeOutput =
        runUntilPrinted(
            findMatches("(export .*?\n)", tutorial).get(0)
                + "bin/tidemark sql '%s'\n".formatted(CASCADE_SQL)
                + findMatches("\n(java -cp .*?\n)", tutorial).get(0),
            "(7): null\n(7): null");
    JsonNode event = runInlineCommand("tail", " --limit 3 | tail -n 1").parseJson();
    runInlineCommand("cluster stop", "").assertSuccess();

    assertThat(output).containsPattern("id=7, status=.?PAID");
    assertThat(cascadeOutput).as("the insert and the cascade").contains("(7): null\n(7): null");
    assertThat(maskVaryingFields(event))
        .isEqualTo(maskVaryingFields(Json.MAPPER.readTree(findCodeBlocks("json").get(0))));
    assertThat(LocalCluster.open(dataDirectory).getStatuses())
        .allMatch(status -> status.role() == NodeRole.DOWN && status.pid() == null);
  }

  /** Runs a script whose last command never ends, and returns its output. */
  private String runUntilPrinted(String script, String expectedText) throws Exception {
    Path outputFile = workingDirectory.resolve("output.txt");
    Process shell =
        createShell(script).redirectErrorStream(true).redirectOutput(outputFile.toFile()).start();
    try {
      Polling.waitUntil(
          TestCluster.TIMEOUT.multipliedBy(2),
          () -> !shell.isAlive() || Files.readString(outputFile).contains(expectedText));
      return Files.readString(outputFile);
    } finally {
      shell.children().forEach(ProcessHandle::destroyForcibly);
      shell.destroyForcibly().waitFor();
    }
  }

  private CommandResult runInlineCommand(String name, String suffix) throws Exception {
    String command = findMatches("`(bin/tidemark " + name + " .*?)`", tutorial).get(0);
    String exports = String.join("", findMatches("(export .*?\n)", tutorial));
    return Launcher.runProcess(createShell(exports + command + suffix));
  }

  private ProcessBuilder createShell(String script) {
    ProcessBuilder builder =
        new ProcessBuilder(
                "bash",
                "-euo",
                "pipefail",
                "-c",
                script.replace("bin/tidemark", "'" + LocalCluster.getLauncher() + "'"))
            .directory(workingDirectory.toFile());
    builder
        .environment()
        .put("PATH", Path.of(System.getProperty("java.home"), "bin") + ":" + System.getenv("PATH"));
    return builder;
  }

  private List<String> findCodeBlocks(String language) {
    return findMatches("```" + language + "\n(.*?)```", tutorial);
  }

  private static List<String> findMatches(String regex, String text) {
    return Pattern.compile(regex, Pattern.DOTALL)
        .matcher(text)
        .results()
        .map(match -> match.group(1))
        .toList();
  }

  /** Replaces each value that differs between clusters with the name of its JSON type. */
  private static JsonNode maskVaryingFields(JsonNode event) {
    for (String pointer : List.of("/token", "/source/gtid", "/source/ts_ms", "/transaction/id")) {
      int separatorIndex = pointer.lastIndexOf('/');
      ((ObjectNode) event.at(pointer.substring(0, separatorIndex)))
          .put(pointer.substring(separatorIndex + 1), event.at(pointer).getNodeType().name());
    }
    return event;
  }
}

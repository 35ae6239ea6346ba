package io.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.server.config.SettingsBinder;
import io.tidemark.server.node.NodeSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** Keeps the reference pages complete as commands and settings are added. */
class DocumentationTest {
  private static final Path DOCS_DIRECTORY = Path.of("../docs");

  @Test
  void listsEveryCommand() throws IOException {
    String page = Files.readString(DOCS_DIRECTORY.resolve("cli.md"));

    assertThat(Main.createCommandLine().getSubcommands().keySet())
        .filteredOn(name -> !page.contains("| `" + name))
        .as("commands missing from docs/cli.md")
        .isEmpty();
  }

  @Test
  void listsExactlyTheExistingSettings() throws IOException {
    String page = Files.readString(DOCS_DIRECTORY.resolve("configuration.md"));
    List<String> documentedKeys =
        Pattern.compile("(?m)^\\| `([a-z_]+(\\.[a-z_]+)+)` \\|")
            .matcher(page)
            .results()
            .map(match -> match.group(1))
            .toList();

    assertThat(documentedKeys)
        .as("settings in docs/configuration.md")
        .containsExactlyInAnyOrderElementsOf(
            SettingsBinder.flatten(NodeSettings.DEFAULTS).keySet());
  }
}

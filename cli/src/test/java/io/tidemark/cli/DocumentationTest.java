package io.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.server.config.SettingsBinder;
import io.tidemark.server.node.NodeSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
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

  /** With {@code -Ddocs.update=true}, rewrites the table from the declarations first. */
  @Test
  void listsTheDeclaredSettings() throws IOException {
    Path file = DOCS_DIRECTORY.resolve("configuration.md");
    String table = SettingsBinder.formatReference(NodeSettings.class);
    if (Boolean.getBoolean("docs.update")) {
      Matcher oldTable =
          Pattern.compile("(?s)\\| Setting \\|.*?\n(?=\n)").matcher(Files.readString(file));
      Files.writeString(file, oldTable.replaceFirst(Matcher.quoteReplacement(table)));
    }

    assertThat(Files.readString(file))
        .as("docs/configuration.md; run this test with -Ddocs.update=true to update it")
        .contains("\n\n" + table + "\n");
  }
}

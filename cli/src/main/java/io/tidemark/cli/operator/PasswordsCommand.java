package io.tidemark.cli.operator;

import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The parent of the commands that rotate the generated MySQL passwords. Stateless. */
@Command(
    name = "passwords",
    description = "Rotate the passwords of the generated MySQL accounts.",
    synopsisSubcommandLabel = "COMMAND",
    subcommands = {PasswordsCommand.RotateCommand.class, PasswordsCommand.DiscardOldCommand.class})
public final class PasswordsCommand {
  @Command(name = "rotate", description = "Generate new passwords. The old ones remain valid.")
  static final class RotateCommand extends DirectoryCommand {
    @Option(
        names = "--application-only",
        description =
            "Change only the application's password, which needs no restart of the nodes.")
    private boolean isApplicationOnly;

    @Override
    protected void run() throws IOException, InterruptedException {
      changeFiles(() -> new ClusterPasswords(loadConfig()).rotatePasswords(!isApplicationOnly));
      printResult("Every shard accepts the old and the new passwords");
      printProgress(
          (isApplicationOnly ? "Give" : "Run 'rolling-restart', give")
              + " applications the new password of client.json, then run 'passwords discard-old'.");
    }
  }

  @Command(name = "discard-old", description = "Make the passwords that 'rotate' replaced invalid.")
  static final class DiscardOldCommand extends DirectoryCommand {
    @Override
    protected void run() throws IOException, InterruptedException {
      openDirectory().runLocked(() -> new ClusterPasswords(loadConfig()).discardOldPasswords());
      printResult("Discarded the old passwords");
    }
  }
}

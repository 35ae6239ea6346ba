package io.tidemark.cli.consumer;

import io.tidemark.cli.support.BaseCommand;
import io.tidemark.cli.support.ClientConfigOption;
import io.tidemark.cli.support.CommandException;
import io.tidemark.cli.support.TextTable;
import io.tidemark.client.ClientConfig;
import io.tidemark.client.GroupAdmin;
import io.tidemark.client.TidemarkClient;
import io.tidemark.protocol.GroupStatus;
import io.tidemark.protocol.Selection;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.json.Json;
import io.tidemark.protocol.row.TableName;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code groups} commands. Stateless. */
@Command(
    name = "groups",
    description = "List consumer groups with their lag, and change, pause or delete them.",
    subcommands = {
      GroupsCommand.ListCommand.class,
      GroupsCommand.ResetCommand.class,
      GroupsCommand.SetTablesCommand.class,
      GroupsCommand.BackfillCommand.class,
      GroupsCommand.PauseCommand.class,
      GroupsCommand.ResumeCommand.class,
      GroupsCommand.SkipCommand.class,
      GroupsCommand.DeleteCommand.class
    })
public final class GroupsCommand {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  /** Sends one request to the shards and prints their report. */
  abstract static class GroupSubcommand extends BaseCommand {
    @Mixin private ClientConfigOption clientConfig;

    @Option(names = "--json", description = "Print JSON instead of text.")
    private boolean isJson;

    abstract CompletableFuture<GroupAdmin.Report> sendRequest(GroupAdmin admin);

    String formatGroups(List<GroupStatus> groups) {
      var table =
          new TextTable(
              "GROUP",
              "SHARD",
              "MEMBERS",
              "LAG_TRANSACTIONS",
              "LAG_MS",
              "OWNER",
              "OFFSET",
              "STATE");
      for (GroupStatus status :
          groups.stream().sorted(Comparator.comparing(GroupStatus::group)).toList()) {
        table.addRow(
            status.group(),
            status.shard(),
            status.memberCount(),
            status.lagTransactions(),
            status.lagMs(),
            status.owner(),
            status.offset(),
            describeState(status));
      }
      return table.toString();
    }

    private static String describeState(GroupStatus status) {
      GroupStatus.Snapshot snapshot = status.snapshot();
      if (status.control() != null && status.control().paused()) {
        return "paused";
      }
      return snapshot == null ? "streaming" : "snapshot (" + snapshot.rowCount() + " rows)";
    }

    @Override
    protected final void run() throws IOException, InterruptedException, ExecutionException {
      ClientConfig config = clientConfig.loadSeeds();
      String key = config.adminKey() == null ? config.apiKey() : config.adminKey();
      try (TidemarkClient client = TidemarkClient.connect(config.withApiKey(key))) {
        GroupAdmin.Report report = sendRequest(new GroupAdmin(client, TIMEOUT)).get();
        printResult(
            isJson ? Json.MAPPER.writeValueAsString(report) : formatGroups(report.groups()));
        if (!report.unavailableShards().isEmpty()) {
          throw new CommandException(
              "shards " + report.unavailableShards() + " did not answer; repeat the command");
        }
      }
    }
  }

  @Command(name = "list", description = "Show each group's owner, offset and lag per shard.")
  static final class ListCommand extends GroupSubcommand {
    @Parameters(arity = "0..1", paramLabel = "GROUP", description = "Default: all groups.")
    private @Nullable String group;

    @Override
    CompletableFuture<GroupAdmin.Report> sendRequest(GroupAdmin admin) {
      return admin.listGroups(null).thenApply(this::filterGroups);
    }

    private GroupAdmin.Report filterGroups(GroupAdmin.Report report) {
      return new GroupAdmin.Report(
          report.groups().stream()
              .filter(each -> group == null || each.group().equals(group))
              .toList(),
          report.unavailableShards(),
          report.failedShards());
    }
  }

  @Command(name = "reset", description = "Set a group's offsets. Running members restart there.")
  static final class ResetCommand extends GroupSubcommand {
    @Parameters(paramLabel = "GROUP", description = "The group, which is created if necessary.")
    private String group;

    @Option(
        names = "--to",
        required = true,
        paramLabel = "TARGET",
        description =
            "earliest, latest, snapshot, a token, or a time such as 2027-01-31T09:00:00Z.")
    private String target;

    @Option(names = "--shard", paramLabel = "S", description = "Default: the token's, or all.")
    private @Nullable Integer shard;

    @Option(names = "--dry-run", description = "Print the former and new offsets, and change none.")
    private boolean isDryRun;

    @Override
    CompletableFuture<GroupAdmin.Report> sendRequest(GroupAdmin admin) {
      // One shard's refusal must precede the change of another, whose former offset it would hide.
      CompletableFuture<GroupAdmin.Report> preview = admin.previewReset(group, target, shard);
      return isDryRun
          ? preview
          : preview.thenCompose(unused -> admin.resetOffsets(group, target, shard));
    }

    @Override
    String formatGroups(List<GroupStatus> groups) {
      var table = new TextTable("GROUP", "SHARD", "LAG_TRANSACTIONS", "FORMER_OFFSET", "OFFSET");
      for (GroupStatus status : groups) {
        table.addRow(
            status.group(),
            status.shard(),
            status.lagTransactions(),
            status.formerOffset(),
            status.offset());
      }
      return table + (isDryRun ? "\nDry run: no offset was changed." : "");
    }
  }

  @Command(
      name = "set-tables",
      description = "Change a group's tables and keep its offsets. Members with other tables stop.")
  static final class SetTablesCommand extends GroupSubcommand {
    @Parameters(paramLabel = "GROUP", description = "The group, which is created if necessary.")
    private String group;

    @Option(
        names = "--table",
        paramLabel = "DB.TABLE",
        description = "One of all the group's tables, or DB.*; repeatable.")
    private final List<TableName> tables = new ArrayList<>();

    @Option(names = "--all-tables", description = "For members that name no table.")
    private boolean hasAllTables;

    @Option(
        names = "--select",
        paramLabel = "JSON",
        description = "In place of --table, the rows and columns of each table, as for 'tail'.")
    private @Nullable String selectionText;

    @Override
    CompletableFuture<GroupAdmin.Report> sendRequest(GroupAdmin admin) {
      if (selectionText != null) {
        checkUsage(tables.isEmpty() && !hasAllTables, "--select excludes --table and --all-tables");
        return admin.setSelection(group, Selection.parse(selectionText));
      }
      checkUsage(tables.isEmpty() == hasAllTables, "give either --table or --all-tables");
      return admin.setTables(group, tables);
    }
  }

  /** A command on a group that exists. */
  abstract static class ExistingGroupCommand extends GroupSubcommand {
    @Parameters(paramLabel = "GROUP", description = "The group.")
    String group;
  }

  @Command(
      name = "backfill",
      description = "Send a group all rows of one of its tables, and keep its offsets.")
  static final class BackfillCommand extends ExistingGroupCommand {
    @Option(
        names = "--table",
        required = true,
        paramLabel = "DB.TABLE",
        description = "The table, which needs a primary key.")
    private TableName table;

    @Override
    CompletableFuture<GroupAdmin.Report> sendRequest(GroupAdmin admin) {
      return admin.backfillTable(group, table);
    }
  }

  @Command(name = "pause", description = "Stop a group's members from handling events.")
  static final class PauseCommand extends ExistingGroupCommand {
    @Override
    CompletableFuture<GroupAdmin.Report> sendRequest(GroupAdmin admin) {
      return admin.pauseGroup(group);
    }
  }

  @Command(name = "resume", description = "Let a paused group continue from its offsets.")
  static final class ResumeCommand extends ExistingGroupCommand {
    @Override
    CompletableFuture<GroupAdmin.Report> sendRequest(GroupAdmin admin) {
      return admin.resumeGroup(group);
    }
  }

  @Command(name = "skip", description = "Make a group pass one event without handling it.")
  static final class SkipCommand extends ExistingGroupCommand {
    @Option(
        names = "--token",
        required = true,
        paramLabel = "TOKEN",
        description = "The event's token, which a failing member logs.")
    private String token;

    @Override
    CompletableFuture<GroupAdmin.Report> sendRequest(GroupAdmin admin) {
      return admin.skipEvent(group, Token.parse(token));
    }
  }

  @Command(name = "delete", description = "Delete the offsets of a group without members.")
  static final class DeleteCommand extends ExistingGroupCommand {
    @Override
    CompletableFuture<GroupAdmin.Report> sendRequest(GroupAdmin admin) {
      return admin.deleteGroup(group);
    }

    @Override
    String formatGroups(List<GroupStatus> groups) {
      return "Group "
          + group
          + " no longer exists on shards "
          + groups.stream().map(GroupStatus::shard).toList();
    }
  }
}

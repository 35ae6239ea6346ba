package io.tidemark.cli.operator;

import io.tidemark.cli.support.CommandException;
import io.tidemark.server.admin.AdminClient;
import io.tidemark.server.admin.TimeZoneRoute;
import io.tidemark.server.admin.TopologyClient;
import io.tidemark.server.config.ClusterConfig;
import io.tidemark.server.config.Credentials;
import java.io.IOException;
import picocli.CommandLine.Command;

/** The {@code update-time-zones} command. Not thread-safe. */
@Command(
    name = "update-time-zones",
    description = "Load the time zone rules of each primary's JDK into all copies of its shard.")
public final class UpdateTimeZonesCommand extends DirectoryCommand {
  @Override
  protected void run() throws IOException, InterruptedException {
    ClusterConfig config = loadConfig();
    Credentials credentials = Credentials.load(config.credentialsDirectory());
    AdminClient client =
        new AdminClient(TopologyClient.discoverConfig(config.createClientConfig()));
    AvailableShards shards = new AvailableShards(client, this::printProgress);
    shards.forEachPrimary(
        primary -> {
          String version = TimeZoneRoute.requestUpdate(client, primary.id(), credentials);
          printResult("Shard " + primary.shard() + " has the time zones of " + version);
        });
    if (!shards.listFailedShards().isEmpty()) {
      throw new CommandException(
          "shards " + shards.listFailedShards() + " were not updated; repeat the command");
    }
    printProgress("MySQL keeps a zone that it has used until it restarts: run rolling-restart.");
  }
}

package io.tidemark.cli.cluster;

import picocli.CommandLine.Command;

/** The parent of the commands that create and run clusters. Stateless. */
@Command(
    name = "cluster",
    description = "Run a cluster on this machine, or configure one for real machines.",
    synopsisSubcommandLabel = "COMMAND",
    subcommands = {
      ClusterStartCommand.class,
      ClusterStatusCommand.class,
      ClusterStopCommand.class,
      ClusterInitCommand.class,
      AddShardCommand.class,
    })
public final class ClusterCommand {}

package io.tidemark.cli.nodes;

import picocli.CommandLine.Command;

/** The parent of the commands that change a shard's machines. Stateless. */
@Command(
    name = "nodes",
    description =
        "Move voters, and add, remove and promote observers, the copies that do not vote.",
    synopsisSubcommandLabel = "COMMAND",
    subcommands = {
      NodesAddCommand.class,
      NodesRemoveCommand.class,
      NodesMoveCommand.class,
      NodesPromoteCommand.class
    })
public final class NodesCommand {}

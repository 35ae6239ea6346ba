package io.tidemark.cli.nodes;

import picocli.CommandLine.Command;

/** The parent of the commands that change a shard's machines. Stateless. */
@Command(
    name = "nodes",
    description = "Add, remove and promote observers, the copies that do not vote.",
    synopsisSubcommandLabel = "COMMAND",
    subcommands = {NodesAddCommand.class, NodesRemoveCommand.class, NodesPromoteCommand.class})
public final class NodesCommand {}

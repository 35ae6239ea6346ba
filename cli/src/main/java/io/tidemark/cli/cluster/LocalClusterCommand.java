package io.tidemark.cli.cluster;

import io.tidemark.cli.support.BaseCommand;
import java.nio.file.Path;
import picocli.CommandLine.Option;

/** A command that acts on the local cluster in {@code --data-dir}. */
abstract class LocalClusterCommand extends BaseCommand {
  @Option(
      names = "--data-dir",
      required = true,
      paramLabel = "DIRECTORY",
      description = "The directory with the cluster's configuration, data and logs.")
  Path dataDirectory;
}

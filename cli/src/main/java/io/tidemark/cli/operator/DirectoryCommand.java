package io.tidemark.cli.operator;

import io.tidemark.cli.cluster.ClusterDirectory;
import io.tidemark.cli.cluster.DirectoryLock;
import io.tidemark.cli.support.BaseCommand;
import io.tidemark.cli.support.ClientConfigOption;
import io.tidemark.server.config.ClusterConfig;
import java.io.IOException;
import picocli.CommandLine.Mixin;

/**
 * A command that works on the cluster directory that contains {@code client.json}. Not thread-safe.
 */
abstract class DirectoryCommand extends BaseCommand {
  @Mixin private ClientConfigOption clientConfig;

  /** Returns the directory, after checking that it has a valid configuration. */
  final ClusterDirectory openDirectory() {
    ClusterDirectory directory = ClusterDirectory.fromClientConfigFile(clientConfig.getFile());
    directory.loadConfig();
    return directory;
  }

  final ClusterConfig loadConfig() {
    return ClusterDirectory.fromClientConfigFile(clientConfig.getFile()).loadConfig();
  }

  /** Calls {@link ClusterDirectory#changeFiles}, and says which files the hosts need. */
  final <E extends Exception> void changeFiles(DirectoryLock.Action<E> change)
      throws IOException, E {
    ClusterDirectory directory = openDirectory();
    directory.changeFiles(change);
    if (directory.hasBundles()) {
      printProgress("Copy each bundle in " + directory.getBundlesDirectory() + " to its host.");
    }
  }
}

package io.tidemark.it.adoption;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.it.support.CommandResult;
import io.tidemark.it.support.Launcher;
import io.tidemark.it.support.TestCluster;
import java.io.IOException;
import java.util.List;

/** A separate cluster of one shard into which a test restores. Not thread-safe. */
record RestoredCluster(TestCluster cluster) implements AutoCloseable {
  RestoredCluster() throws IOException {
    this(TestCluster.builder().create());
  }

  CommandResult runRestore(Object... options) throws IOException, InterruptedException {
    ProcessBuilder builder = Launcher.createProcessBuilder(options);
    builder
        .command()
        .addAll(
            builder.command().size() - options.length,
            List.of(
                "restore",
                "--shard=0",
                "--config=" + cluster.getLocalCluster().getDirectory().getConfigFile()));
    return Launcher.runProcess(builder);
  }

  /** Asserts that the restore fails with {@code expectedMessage}, and leaves no data. */
  String assertRefused(String expectedMessage, Object... options)
      throws IOException, InterruptedException {
    CommandResult result = runRestore(options);
    assertThat(result.stderr()).contains(expectedMessage).doesNotContain("\tat ");
    assertThat(result.exitStatus()).isOne();
    assertThat(cluster.getConfig().getNode("s0-a").dataDirectory().toFile().list())
        .containsExactly("awaiting-import");
    return result.stderr();
  }

  @Override
  public void close() throws IOException {
    cluster.close();
  }
}

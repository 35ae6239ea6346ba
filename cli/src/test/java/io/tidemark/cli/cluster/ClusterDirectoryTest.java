package io.tidemark.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.cli.Main;
import io.tidemark.server.config.NodeSpec;
import io.tidemark.server.config.Ports;
import io.tidemark.server.config.ShardSpec;
import io.tidemark.server.security.CertificateAuthority;
import io.tidemark.server.security.CertificateFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClusterDirectoryTest {
  @TempDir private Path path;

  @Test
  void addsNoShardBeforeItsCertificatesExist() throws IOException {
    ClusterDirectory directory = new ClusterDirectory(path);
    directory.initialize(createNodes(0), Map.of(), Map.of());
    Files.createDirectories(path.resolve("credentials/nodes/s1-2.pem/obstacle"));

    assertThatThrownBy(() -> directory.addShard(new ShardSpec(1, "s1-1", createNodes(1)), () -> {}))
        .isInstanceOf(IOException.class);

    assertThat(directory.loadConfig().shards()).hasSize(1);
  }

  @Test
  void findsTheShardWhoseCommandHasNotSucceeded() throws IOException {
    ClusterDirectory directory = new ClusterDirectory(path);
    directory.initialize(createNodes(0), Map.of(), Map.of());
    Path obstacle = Files.createDirectories(directory.getBundlesDirectory()).resolve("s1-2");
    Files.createFile(obstacle);
    assertThatThrownBy(() -> directory.addShard(new ShardSpec(1, "s1-1", createNodes(1)), () -> {}))
        .isInstanceOf(IOException.class);
    List<Machine> hosts = createNodes(1).stream().map(Machine::of).toList();

    assertThat(directory.findUnfinishedShard(hosts).map(ShardSpec::shard)).contains(1);
    assertThat(directory.findUnfinishedShard(List.of(Machine.parse("a")))).isEmpty();
    Files.delete(obstacle);
    directory.writeDerivedFiles();
    assertThat(directory.findUnfinishedShard(hosts)).isPresent();
    directory.finishShard(1);
    assertThat(directory.findUnfinishedShard(hosts)).isEmpty();
  }

  @Test
  void keepsTheCertificatesOfTheOperatorsAuthority() throws IOException {
    ClusterDirectory directory = new ClusterDirectory(path);
    directory.initialize(createNodes(0), Map.of(), Map.of());
    NodeSpec replacement = createNodes(0).get(0).withNextGeneration();
    CertificateFiles files = CertificateFiles.of(path.resolve("credentials"), replacement.id());
    CertificateFiles externalFiles =
        CertificateAuthority.create(Files.createDirectory(path.resolve("external")))
            .issueCertificate(replacement, CertificateAuthority.DEFAULT_NODE_VALIDITY);
    Files.write(files.authorityFile(), Files.readAllBytes(externalFiles.authorityFile()));

    assertThatThrownBy(() -> directory.replaceNode(replacement))
        .hasMessageContaining("generation 2");
    Files.write(files.identityFile(), Files.readAllBytes(externalFiles.identityFile()));
    directory.replaceNode(replacement);
    String[] arguments = {
      "certificates", "renew", "--client-config=" + directory.getClientConfigFile()
    };

    assertThat(Main.createCommandLine(arguments).execute(arguments)).isEqualTo(1);
    assertThat(directory.loadConfig().getNode(replacement.id()).generation()).isEqualTo(2);
    assertThat(files.identityFile()).hasSameBinaryContentAs(externalFiles.identityFile());
  }

  private List<NodeSpec> createNodes(int shard) {
    return IntStream.rangeClosed(1, ShardSpec.NODES_PER_SHARD)
        .mapToObj(
            number -> {
              String id = "s" + shard + "-" + number;
              String host = "127.0." + shard + "." + number;
              return new NodeSpec(
                  id, shard, host, host, Ports.DEFAULTS, path.resolve(id), Map.of());
            })
        .toList();
  }
}

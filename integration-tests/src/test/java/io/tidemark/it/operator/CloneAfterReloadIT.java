package io.tidemark.it.operator;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.it.support.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(400)
class CloneAfterReloadIT {
  @Test
  void usesTheDonorsCurrentAddressAndTheLastValidAuthority() throws Exception {
    try (TestCluster cluster = TestCluster.start(1)) {
      cluster.executeSql(
          0, "CREATE DATABASE shop", "CREATE TABLE shop.orders (id INT KEY) SELECT 1 id");
      String donorId = cluster.getReplicas(0).get(0).id();
      String recipientId = cluster.getReplicas(0).get(1).id();
      cluster.stopNode(donorId);
      Path configFile = cluster.getLocalCluster().getDirectory().getConfigFile();
      Files.writeString(
          configFile,
          Files.readString(configFile)
              .replaceFirst(
                  "(?s)(?<prefix>id: " + donorId + ".*?)127.0.0.1", "${prefix}127.0.0.2"));
      cluster.runCommand("certificates", "renew").assertSuccess();
      cluster.startNode(donorId);
      cluster.waitUntil(
          "the donor serves",
          () -> Files.readString(cluster.getLogFile(donorId)).split(" is replica", -1).length > 2);
      Path authorityFile = cluster.getConfig().credentialsDirectory().resolve("ca.pem");
      String authority = Files.readString(authorityFile);
      Files.writeString(authorityFile, authority.substring(0, 100));
      Path tablespace =
          cluster.getConfig().getNode(recipientId).dataDirectory().resolve("mysql/shop/orders.ibd");

      Files.delete(tablespace);
      cluster.signalMysql(recipientId, "KILL");

      cluster.waitUntil("the clone has replaced the data", () -> Files.exists(tablespace));
      assertThat(cluster.getLogFile(recipientId))
          .content()
          .containsPattern("(?i)cloning.* " + donorId);
    }
  }
}

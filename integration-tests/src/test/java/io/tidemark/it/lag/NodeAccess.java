package io.tidemark.it.lag;

import io.tidemark.it.support.TestCluster;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.server.supervisor.MysqlConfigs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;

/** One node's metrics, files and administrative MySQL account. Immutable. */
record NodeAccess(TestCluster cluster, String id) {
  Connection openAdminConnection() throws IOException, SQLException {
    Path configFile = cluster.getLocalCluster().getDirectory().getConfigFile();
    return MysqlConfigs.createNodeEndpoint(NodeConfig.load(configFile, id)).openConnection();
  }

  double readMetric(String name) throws IOException, InterruptedException {
    return cluster.readMetric(id, "tidemark_" + name + " ");
  }

  String readLog() throws IOException {
    return Files.readString(cluster.getLogFile(id));
  }

  long countLogLines(String substring) throws IOException {
    return readLog().lines().filter(line -> line.contains(substring)).count();
  }

  Path resolvePath(String relativePath) {
    return cluster.getConfig().getNode(id).dataDirectory().resolve(relativePath);
  }
}

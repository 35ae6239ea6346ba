package io.tidemark.it.support;

import io.tidemark.client.ClientConfig;
import io.tidemark.mysql.control.MysqlInstallation;
import io.tidemark.protocol.HostPort;
import java.io.IOException;
import java.util.List;

/** Runs MySQL's client programs against a {@link TestCluster}. Stateless. */
public final class MysqlPrograms {
  private MysqlPrograms() {}

  /** Returns the command that connects to the primary of shard 0 with the application's account. */
  public static ProcessBuilder createProcessBuilder(
      TestCluster cluster, String name, String... arguments)
      throws IOException, InterruptedException {
    return createProcessBuilder(
        HostPort.parse(cluster.waitForPrimary(0).mysqlAddress()),
        cluster.getClientConfig().mysql(),
        name,
        arguments);
  }

  /** Returns the command that connects to {@code primary} as {@code account}. */
  public static ProcessBuilder createProcessBuilder(
      HostPort primary, ClientConfig.MysqlAccount account, String name, String... arguments)
      throws IOException {
    ProcessBuilder builder =
        new ProcessBuilder(
            MysqlInstallation.locate().getProgram(name).toString(),
            "--no-defaults",
            "--host=" + primary.host(),
            "--port=" + primary.port(),
            "--user=" + account.user());
    builder.command().addAll(List.of(arguments));
    builder.environment().put("MYSQL_PWD", account.password());
    return builder;
  }
}

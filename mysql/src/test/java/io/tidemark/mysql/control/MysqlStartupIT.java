package io.tidemark.mysql.control;

import static org.assertj.core.api.Assertions.assertThatCode;

import io.tidemark.mysql.testing.TestMysqlServer;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class MysqlStartupIT {
  @Test
  void dataFromBeforeARotationAcceptsTheCurrentClonePassword() throws Exception {
    try (TestMysqlServer server = TestMysqlServer.start()) {
      server.execute(
          "ALTER USER tidemark_node@'127.0.0.1' IDENTIFIED BY 'old', tidemark_clone IDENTIFIED BY 'old'",
          "FLUSH ENGINE LOGS");
      server.kill();
      MysqlEndpoint node = server.getEndpoint();
      MysqlEndpoint donor =
          new MysqlEndpoint(
              node.host(), node.port(), MysqlAccounts.CLONE_USER, node.password(), true);
      List<MysqlProcess> processes = new ArrayList<>();
      try {
        MysqlStartup.startServer(server.getConfig(), server.getDataDirectory(), processes::add);

        assertThatCode(() -> donor.openConnection().close()).doesNotThrowAnyException();
      } finally {
        processes.forEach(MysqlProcess::kill);
      }
    }
  }
}

package io.tidemark.it.operator;

import io.tidemark.it.support.TestCluster;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Checks that the node's own SQL does not depend on the session defaults of applications. */
@Timeout(400)
class SessionDefaultsIT {
  @Test
  void promotesAndManagesAccounts(@TempDir Path directory) throws Exception {
    try (TestCluster cluster =
        TestCluster.builder()
            .mysqlOption("autocommit", "0")
            .mysqlOption("max_join_size", "1000")
            .mysqlOption("sql_mode", "ANSI_QUOTES,NO_BACKSLASH_ESCAPES,STRICT_ALL_TABLES")
            .start()) {
      cluster
          .runCommand(
              "accounts",
              "create",
              "checkout",
              "--role=writer",
              "--output=" + directory.resolve("checkout.json"))
          .assertSuccess();
      cluster.runCommand("passwords", "rotate", "--application-only").assertSuccess();
      cluster.runCommand("check").assertSuccess();
    }
  }
}

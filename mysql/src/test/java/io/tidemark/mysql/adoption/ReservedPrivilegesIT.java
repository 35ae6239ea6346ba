package io.tidemark.mysql.adoption;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.mysql.testing.TestMysqlServer;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ReservedPrivilegesIT {
  @Test
  void findsAllPrivilegesDespiteAShortGroupConcatLimit() throws Exception {
    String privileges = "BINLOG_ADMIN, CLONE_ADMIN, SYSTEM_VARIABLES_ADMIN";
    try (var mysql = TestMysqlServer.start(Map.of("group_concat_max_len", "16"))) {
      mysql.execute("CREATE USER operator", "GRANT " + privileges + " ON *.* TO operator");

      assertThat(ReservedPrivileges.findGrants(new SqlRunner(mysql.getSession())))
          .contains(new ReservedPrivileges.Grant("operator", "%", privileges, false));
    }
  }
}

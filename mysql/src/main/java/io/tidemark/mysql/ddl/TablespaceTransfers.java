package io.tidemark.mysql.ddl;

import io.tidemark.mysql.binlog.UnsupportedTransactionException;
import io.tidemark.mysql.sql.SqlTokenizer;

/** Recognizes the statements that replace a table's file outside the binlog. Stateless. */
public final class TablespaceTransfers {
  private TablespaceTransfers() {}

  /**
   * Checks a DDL transaction.
   *
   * @throws UnsupportedTransactionException if it discards or imports a tablespace
   */
  public static void checkDdl(DdlStatement statement) {
    if (isTransfer(statement.createTokenizer())) {
      throw new UnsupportedTransactionException(
          statement.gtid(),
          "DISCARD TABLESPACE and IMPORT TABLESPACE replace rows outside the log; load the rows with INSERT or LOAD DATA");
    }
  }

  static boolean isTransfer(SqlTokenizer tokens) {
    if (!tokens.acceptKeyword("ALTER") || !tokens.acceptKeyword("TABLE")) {
      return false;
    }
    tokens.readQualifiedName("");
    for (; !tokens.isAtEnd(); tokens.skipPastKeyword(",")) {
      if ((tokens.acceptKeyword("DISCARD") || tokens.acceptKeyword("IMPORT"))
          && (tokens.acceptKeyword("TABLESPACE") || tokens.acceptKeyword("PARTITION"))) {
        return true;
      }
    }
    return false;
  }
}

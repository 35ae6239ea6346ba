package io.tidemark.mysql.control;

import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.Set;

/** Lists the prepared XA transactions of a server. Stateless. */
public final class PreparedXids {
  private PreparedXids() {}

  /** Returns a mutable set of the prepared transactions' xids, spelled as in the binlog. */
  public static Set<String> readXids(Connection connection) throws SQLException {
    Set<String> xids = new HashSet<>();
    try (Statement statement = connection.createStatement();
        ResultSet result = statement.executeQuery("XA RECOVER")) {
      while (result.next()) {
        byte[] data = result.getBytes("data");
        int globalIdLength = result.getInt("gtrid_length");
        xids.add(
            "X'%s',X'%s',%s"
                .formatted(
                    HexFormat.of().formatHex(data, 0, globalIdLength),
                    HexFormat.of().formatHex(data, globalIdLength, data.length),
                    result.getString("formatID")));
      }
    }
    return xids;
  }
}

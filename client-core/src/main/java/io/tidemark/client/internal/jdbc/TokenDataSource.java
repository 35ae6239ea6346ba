package io.tidemark.client.internal.jdbc;

import io.tidemark.protocol.TidemarkException;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLFeatureNotSupportedException;
import java.sql.SQLNonTransientConnectionException;
import java.sql.SQLTransientConnectionException;
import org.jspecify.annotations.Nullable;

/** Opens each connection on a server that shows the caller's token. Thread-safe. */
public final class TokenDataSource extends AbstractDataSource {
  private static final String CONNECTION_FAILURE_STATE = "08001";

  /** Finds the token and its server. */
  @FunctionalInterface
  public interface Opener {
    Connection openConnection() throws SQLException, InterruptedException;
  }

  private final Opener opener;

  public TokenDataSource(Opener opener) {
    this.opener = opener;
  }

  @Override
  public Connection openConnection(@Nullable Credentials account) throws SQLException {
    if (account != null) {
      throw new SQLFeatureNotSupportedException(
          "replica connections use the configuration's 'mysql' account; call getConnection()");
    }
    try {
      return opener.openConnection();
    } catch (TidemarkException e) {
      throw e.isRetryable()
          ? new SQLTransientConnectionException(e.getMessage(), CONNECTION_FAILURE_STATE, e)
          : new SQLNonTransientConnectionException(e.getMessage(), CONNECTION_FAILURE_STATE, e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new SQLException("interrupted while waiting for a token", CONNECTION_FAILURE_STATE, e);
    }
  }
}

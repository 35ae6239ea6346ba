package io.tidemark.mysql.control;

import io.tidemark.protocol.HostPort;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs {@code CLONE} on the server that writes the copy. A donor serves one clone or backup at a
 * time, so each statement waits until the donor is free. Not thread-safe.
 */
public final class CloneStatements {
  private static final Logger LOGGER = LoggerFactory.getLogger(CloneStatements.class);
  private static final Duration TIMEOUT = Duration.ofSeconds(10);
  private static final Duration RETRY_INTERVAL = Duration.ofSeconds(1);
  private static final int ER_TOO_MANY_CONCURRENT_CLONES = 3634;
  private static final int ER_CLONE_DONOR = 3862;

  private final AdminSession session;

  public CloneStatements(AdminSession session) {
    this.session = session;
  }

  /** Limits the following clones to {@code bytesPerSecond}, in whole MiB and at least one. */
  public void limitRate(long bytesPerSecond) throws SQLException {
    session.execute(
        TIMEOUT, "SET GLOBAL clone_max_data_bandwidth = ?", Math.max(1, bytesPerSecond >> 20));
  }

  /** Copies the server's own data into {@code targetDirectory}, which must not exist. */
  public void cloneLocalData(Path targetDirectory) throws SQLException, InterruptedException {
    executeWhenDonorIsFree(
        "CLONE LOCAL DATA DIRECTORY = ?", targetDirectory.toAbsolutePath().toString());
  }

  /**
   * Makes another session's {@link #cloneLocalData} into {@code targetDirectory} fail, if it runs.
   */
  public void cancelLocalClone(Path targetDirectory, Duration timeout) throws SQLException {
    String path = targetDirectory.toAbsolutePath().normalize().toString();
    for (AdminSession.ResultRow row : session.execute(timeout, "SHOW FULL PROCESSLIST")) {
      if (row.get("Info").startsWith("CLONE LOCAL ") && row.get("Info").contains(path)) {
        session.killConnection(timeout, Long.parseLong(row.get("Id")));
      }
    }
  }

  /**
   * Copies the data of {@code donor} into {@code targetDirectory}, which must not exist.
   *
   * @param caCertificate the authority of the donor's certificate, or null if TLS is optional
   */
  public void cloneInstance(MysqlEndpoint donor, @Nullable Path caCertificate, Path targetDirectory)
      throws IOException, SQLException, InterruptedException {
    if (caCertificate != null) {
      session.execute(
          TIMEOUT, "SET GLOBAL clone_ssl_ca = ?", caCertificate.toAbsolutePath().toString());
    }
    HostPort donorAddress = new HostPort(donor.host(), donor.port());
    // The clone plugin cannot parse an IPv6 literal.
    try (LoopbackForwarder forwarder =
        donor.host().contains(":") ? new LoopbackForwarder(donorAddress) : null) {
      HostPort address = forwarder == null ? donorAddress : forwarder.getAddress();
      session.execute(TIMEOUT, "SET GLOBAL clone_valid_donor_list = ?", address.toString());
      executeWhenDonorIsFree(
          "CLONE INSTANCE FROM ?@?:? IDENTIFIED BY ? DATA DIRECTORY = ?"
              + (caCertificate == null ? "" : " REQUIRE SSL"),
          donor.user(),
          address.host(),
          address.port(),
          donor.password(),
          targetDirectory.toAbsolutePath().toString());
    }
  }

  private void executeWhenDonorIsFree(String sql, Object... parameters)
      throws SQLException, InterruptedException {
    for (boolean isFirstAttempt = true; ; isFirstAttempt = false) {
      try {
        session.execute(Duration.ZERO, sql, parameters);
        return;
      } catch (SQLException e) {
        if (!isDonorBusy(e)) {
          throw e;
        }
      }
      if (isFirstAttempt) {
        LOGGER.info("Waiting for the end of another clone or backup of the same server");
      }
      Thread.sleep(RETRY_INTERVAL.toMillis());
    }
  }

  private static boolean isDonorBusy(SQLException error) {
    return error.getErrorCode() == ER_TOO_MANY_CONCURRENT_CLONES
        || (error.getErrorCode() == ER_CLONE_DONOR
            && String.valueOf(error.getMessage()).contains(": " + ER_TOO_MANY_CONCURRENT_CLONES));
  }
}

package io.tidemark.server.repair;

import io.tidemark.mysql.compare.ComparisonConnection;
import io.tidemark.protocol.json.Json;
import io.tidemark.server.watermark.FeedGate;
import io.tidemark.server.watermark.Watermark;
import io.tidemark.server.watermark.Watermarks;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One connection of a comparison to this node's MySQL, with its snapshot. See
 * journal/decisions/compare-and-repair.md. Thread-safe; requests run one at a time.
 */
final class CopySession implements AutoCloseable {
  /** The longest pause of a replica's feed. */
  static final Duration HOLD_TIMEOUT = Duration.ofSeconds(1);

  static final Duration CATCH_UP_TIMEOUT = Duration.ofSeconds(3);

  private static final Duration MIN_WITHHOLD_TIME = Duration.ofMillis(3);
  private static final Duration MAX_WITHHOLD_TIME = Duration.ofMillis(100);
  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(30);

  private final ComparisonConnection connection;
  private final Watermarks watermarks;
  private volatile FeedGate.@Nullable Hold hold;
  private volatile boolean isBusy;
  private volatile long lastActivityNs = System.nanoTime();
  private long snapshotPosition = Watermark.UNKNOWN;

  CopySession(ComparisonConnection connection, Watermarks watermarks) {
    this.connection = connection;
    this.watermarks = watermarks;
  }

  synchronized byte[] handleRequest(CopyRequest request)
      throws SQLException, IOException, InterruptedException {
    lastActivityNs = System.nanoTime();
    isBusy = true;
    try {
      if (request.type() != CopyRequest.Type.QUERY) {
        snapshotPosition = Watermark.UNKNOWN;
        snapshotPosition = moveSnapshot(request.type(), request.position());
        return Json.toBytes(snapshotPosition);
      }
      // A request that was delayed beyond its timeout may have replaced the snapshot.
      if (request.position() != snapshotPosition) {
        throw new IOException("the snapshot at position " + request.position() + " has ended");
      }
      return connection.querySnapshot(request.sql());
    } finally {
      lastActivityNs = System.nanoTime();
      isBusy = false;
    }
  }

  /** Cancels a query that has run for {@code minDuration} and may block DDL. */
  void cancelBlockingQuery(Duration minDuration) {
    if (isBusy && System.nanoTime() - lastActivityNs > minDuration.toNanos()) {
      connection.cancelIfBlocking();
    }
  }

  /** Returns whether the primary's node has abandoned the session. */
  boolean isExpired(Duration queryTimeout) {
    // It sends nothing while another copy's query runs.
    return !isBusy
        && System.nanoTime() - lastActivityNs > IDLE_TIMEOUT.plus(queryTimeout).toNanos();
  }

  @Override
  public void close() {
    releaseHold();
    connection.close();
  }

  private long moveSnapshot(CopyRequest.Type type, long position)
      throws SQLException, IOException, InterruptedException {
    switch (type) {
      case CATCH_UP -> {
        releaseHold(); // The previous attempt may have failed on another node.
        awaitVisible(position, CATCH_UP_TIMEOUT);
      }
      case HOLD -> {
        FeedGate.Hold openedHold = watermarks.getFeedGate().openHold(HOLD_TIMEOUT);
        hold = openedHold;
        return openedHold.getLimit();
      }
      case OPEN_ON_PRIMARY -> {
        return openOnPrimary(position);
      }
      case OPEN_ON_REPLICA -> openOnReplica(position);
      case OPEN_CURRENT -> {
        awaitVisible(position, CATCH_UP_TIMEOUT);
        connection.openSnapshot();
      }
      default -> throw new IllegalArgumentException("request type " + type + " moves no snapshot");
    }
    return position;
  }

  /**
   * MySQL merges waiting commit groups, so an acknowledged transaction can stay invisible until a
   * later one is acknowledged. Each attempt therefore ends by acknowledging all that is logged.
   */
  private long openOnPrimary(long minPosition)
      throws SQLException, IOException, InterruptedException {
    for (Duration timeout = MIN_WITHHOLD_TIME;
        timeout.compareTo(MAX_WITHHOLD_TIME) < 0;
        timeout = timeout.plus(timeout.dividedBy(2))) {
      awaitVisible(Math.max(minPosition, watermarks.submitted().get()), HOLD_TIMEOUT.dividedBy(2));
      try (FeedGate.Hold attempt = watermarks.getFeedGate().openHold(MAX_WITHHOLD_TIME)) {
        if (watermarks.visible().await(attempt.getLimit(), timeout)
            && openExactSnapshot(attempt.getLimit())) {
          return attempt.getLimit();
        }
      }
    }
    throw new IOException("MySQL did not execute the acknowledged transactions in time");
  }

  private void openOnReplica(long position) throws SQLException, IOException, InterruptedException {
    try {
      Objects.requireNonNull(hold, "the feed is not held").raiseLimit(position);
      awaitVisible(position, HOLD_TIMEOUT);
      if (!openExactSnapshot(position)) {
        throw new IOException("the feed passed position " + position + " before the snapshot");
      }
    } finally {
      releaseHold();
    }
  }

  /** Opens a snapshot at the visible {@code position}. Returns false if it may contain more. */
  private boolean openExactSnapshot(long position) throws SQLException {
    connection.openSnapshot();
    return watermarks.submitted().get() == position;
  }

  private void awaitVisible(long position, Duration timeout)
      throws IOException, InterruptedException {
    watermarks.requestApply();
    if (!watermarks.visible().await(position, timeout)) {
      throw new IOException(
          "position " + position + " was not visible within " + timeout.toMillis() + " ms");
    }
  }

  private void releaseHold() {
    FeedGate.Hold currentHold = hold;
    if (currentHold != null) {
      currentHold.close();
    }
  }
}

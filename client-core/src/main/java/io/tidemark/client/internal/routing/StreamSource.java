package io.tidemark.client.internal.routing;

import io.netty.buffer.ByteBuf;
import io.tidemark.client.internal.transport.Connection;
import io.tidemark.protocol.StartPosition;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.wire.Capability;
import io.tidemark.protocol.wire.Message;
import java.util.Objects;
import java.util.concurrent.TimeUnit;

/**
 * The subscription of a {@link ShardStream} on one server, with its credit. Confined to the
 * client's event loop.
 */
final class StreamSource implements Connection.Exchange {
  private static final long HEARTBEAT_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(10);

  private final ShardStream stream;
  private final StreamOptions options;
  private final Connection connection;
  private final TickClock clock;
  private final int id;
  private long creditBytes;
  private long lastActivityNs;
  private long lastBatchNs;
  private long position;

  StreamSource(ShardStream stream, StreamOptions options, Connection connection, TickClock clock) {
    this.stream = stream;
    this.options = options;
    this.connection = connection;
    this.clock = clock;
    id = connection.registerExchange(this);
  }

  int getNode() {
    return connection.getNode();
  }

  void subscribe(int shard, StartPosition start, long initialCreditBytes) {
    lastActivityNs = clock.getTimeNs();
    lastBatchNs = lastActivityNs;
    creditBytes = initialCreditBytes;
    if (options.selection() != null && !connection.requireCapability(id, Capability.SELECTIONS)) {
      return;
    }
    if (options.effectListener() != null) {
      connection.sendMessage(new Message.FollowEffects(id));
    }
    if (options.quotaKeyName() != null) {
      connection.sendMessage(new Message.QuotaKey(id, options.quotaKeyName()));
    }
    connection.sendMessage(
        new Message.Subscribe(
            id,
            shard,
            start,
            options.tables(),
            options.keysOnly(),
            (int) creditBytes,
            options.selection()));
  }

  /** Returns the position of the last batch from this server. */
  long getPosition() {
    return position;
  }

  Connection getConnection() {
    return connection;
  }

  boolean isSilentFor(long durationNs) {
    return clock.hasElapsed(lastBatchNs, durationNs);
  }

  void cancel() {
    connection.cancelSubscription(id);
  }

  /** Returns whether the server has credit, but has not even sent a heartbeat for a long time. */
  boolean isTimedOut() {
    return creditBytes > 0 && clock.getTimeNs() - lastActivityNs >= HEARTBEAT_TIMEOUT_NS;
  }

  /** Raises the server's credit to {@code freeBytes}, if that adds {@code minGrantBytes}. */
  void grantCredit(long freeBytes, long minGrantBytes) {
    long grantBytes = Math.min(freeBytes - creditBytes, Integer.MAX_VALUE);
    if (grantBytes >= minGrantBytes) {
      creditBytes += grantBytes;
      lastActivityNs = clock.getTimeNs();
      connection.sendMessage(new Message.Credit(id, (int) grantBytes));
    }
  }

  @Override
  public void onFrame(Connection source, ByteBuf frame) {
    Connection.ReceivedBatch received = source.readEvents(frame);
    creditBytes -= received.creditBytes();
    lastActivityNs = clock.getTimeNs();
    lastBatchNs = lastActivityNs;
    position = received.batch().resumeToken().position();
    stream.handleBatch(this, received.batch(), received.creditBytes());
  }

  @Override
  public void onEffects(Message.Effects effects) {
    Objects.requireNonNull(options.effectListener()).accept(effects.values());
  }

  @Override
  public void onFailure(Connection source, TidemarkException error) {
    stream.handleFailure(this, error);
  }
}

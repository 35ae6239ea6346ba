package io.tidemark.server.binary;

import io.tidemark.protocol.wire.Message;
import io.tidemark.server.delivery.EventSource;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Answers the probes with which one client compares this server with others. At most one of them
 * waits. Confined to the connection's event loop, except for the methods of {@link
 * ServerLoad.Client}.
 */
final class ConnectionProbes implements ServerLoad.Client {
  /** Clients probe each of their servers every few seconds. */
  private static final long REPORT_LIFETIME_NS = TimeUnit.SECONDS.toNanos(5);

  private record Report(long timeNs, Message.ClientReport content) {}

  /** A probe that waits for the event gate. */
  private final class WaitingProbe implements Runnable {
    final Message.Probe request;
    final EventSource events;
    final long startNs = System.nanoTime();
    final Future<?> timeout = group.scheduleTask(() -> finishProbe(this), Message.Probe.TIMEOUT_MS);

    WaitingProbe(Message.Probe request, EventSource events) {
      this.request = request;
      this.events = events;
    }

    /** Runs on the thread that has advanced the gate. */
    @Override
    public void run() {
      if (events.getGatePosition() >= request.position()) {
        events.removeListener(this);
        group.executeTask(() -> finishProbe(this));
      }
    }
  }

  private final ClientConnection connection;
  private final ConnectionGroup group;
  private final ConnectionSubscriptions subscriptions;
  private volatile @Nullable Report lastReport;
  private @Nullable WaitingProbe waitingProbe;

  ConnectionProbes(
      ClientConnection connection, ConnectionGroup group, ConnectionSubscriptions subscriptions) {
    this.connection = connection;
    this.group = group;
    this.subscriptions = subscriptions;
    group.resources.load.addClient(this);
  }

  void handleProbe(Message.Probe request) {
    EventSource events = group.getShard(request.shard()).events();
    lastReport = new Report(System.nanoTime(), request.report());
    finishProbe(waitingProbe);
    if (events.getGatePosition() >= request.position()) {
      sendResult(request, events, 0);
      return;
    }
    waitingProbe = new WaitingProbe(request, events);
    events.addListener(waitingProbe);
    waitingProbe.run(); // The gate can have advanced before the listener was added.
  }

  void close() {
    finishProbe(waitingProbe);
    group.resources.load.removeClient(this);
  }

  @Override
  public boolean hasSubscriptions() {
    return subscriptions.hasSubscriptions();
  }

  @Override
  public Message.@Nullable ClientReport findRecentReport(long nowNs) {
    Report report = lastReport;
    return report != null && nowNs - report.timeNs() < REPORT_LIFETIME_NS ? report.content() : null;
  }

  @Override
  public void requestMove() {
    group.executeTask(connection::requestMove);
  }

  private void finishProbe(@Nullable WaitingProbe probe) {
    if (probe != null && probe == waitingProbe) {
      waitingProbe = null;
      probe.timeout.cancel(false);
      probe.events.removeListener(probe);
      sendResult(probe.request, probe.events, System.nanoTime() - probe.startNs);
    }
  }

  private void sendResult(Message.Probe request, EventSource events, long waitNs) {
    int waitUs = (int) Math.min(Integer.MAX_VALUE, TimeUnit.NANOSECONDS.toMicros(waitNs));
    connection.sendMessage(
        new Message.ProbeResult(
            request.id(), events.getGatePosition(), waitUs, group.resources.load.measureLoad()));
  }
}

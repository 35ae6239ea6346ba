package io.tidemark.server.simulation;

import io.tidemark.protocol.row.Key;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Writers that use every server that lets them, and a consumer that reads each change back. */
final class Workload {
  boolean isWriting = true;

  /** The position of the last event that the consumer has received. */
  int consumedPosition;

  private final Scheduler scheduler;
  private final History history;
  private final List<Machine> machines;
  private final Runnable eventListener = this::consumeEvents;
  private @Nullable SimulatedNode subscribedNode;
  private long lastTransactionId;

  Workload(Scheduler scheduler, History history, List<Machine> machines) {
    this.scheduler = scheduler;
    this.history = history;
    this.machines = machines;
    scheduler.scheduleEvent(0, this::writeTransactions);
    scheduler.scheduleEvent(0, this::moveSubscription);
  }

  private void writeTransactions() {
    for (Machine machine : machines) {
      MysqlModel mysql = machine.node == null ? null : machine.node.database.server;
      if (isWriting && mysql != null && mysql.acceptsWrites()) {
        mysql.beginCommit(
            gtid ->
                new Transaction(
                    ++lastTransactionId,
                    gtid,
                    Stream.of(drawKeyIndex(), drawKeyIndex()).distinct().toList(),
                    scheduler.drawChance(0.15),
                    scheduler.drawChance(0.1)));
      }
    }
    scheduler.scheduleEvent(scheduler.drawDurationUs(500, 200_000), this::writeTransactions);
  }

  private void moveSubscription() {
    if (subscribedNode != null) {
      subscribedNode.watermarks.released().removeListener(eventListener);
    }
    subscribedNode = scheduler.drawElement(machines).node;
    if (subscribedNode != null) {
      subscribedNode.watermarks.released().addListener(eventListener);
      consumeEvents();
    }
    scheduler.scheduleEvent(scheduler.drawDurationUs(20_000, 500_000), this::moveSubscription);
  }

  private void consumeEvents() {
    SimulatedNode node = subscribedNode;
    if (node == null || !node.process.isRunning() || !node.servingState.getRole().isServing()) {
      return;
    }
    while (consumedPosition < node.watermarks.released().get()) {
      Transaction transaction = node.consensus.getLog().findTransaction(consumedPosition + 1L);
      if (transaction == null) {
        history.incrementCount("expired subscriptions");
        consumedPosition = (int) node.consensus.getLog().getFirstPosition() - 1;
        return;
      }
      history.checkEvent(++consumedPosition, transaction);
      List<Key> keys =
          Stream.concat(transaction.keys().stream(), Stream.of(drawKeyIndex()))
              .map(TableState.KEYS::get)
              .toList();
      scheduleRead(consumedPosition, keys);
    }
  }

  /** Reads from any node, and sometimes passes the response's token on to another read. */
  private void scheduleRead(int position, List<Key> keys) {
    SimulatedNode node = scheduler.drawElement(machines).node;
    if (node == null) {
      return;
    }
    node.process.scheduleAction(
        scheduler.drawLatencyUs(200),
        () -> {
          node.readPath.waitForPosition(position);
          node.readPath.readRows(
              position,
              keys,
              responsePosition -> {
                if (scheduler.drawChance(0.3)) {
                  scheduleRead((int) responsePosition, keys);
                }
              });
        });
  }

  private int drawKeyIndex() {
    return scheduler.random.nextInt(TableState.KEYS.size());
  }
}

package io.tidemark.client.internal.routing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.tidemark.client.internal.routing.NodeSelector.NodeState;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.wire.Message;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Runs the production {@link NodeHealth} and {@link NodeSelector} of many clients against modeled
 * servers, in simulated time. A server divides its link evenly among the clients with a backlog.
 * All of its connections wait in the link's short queue, and one with a backlog also waits in its
 * own socket. A client that moves takes its backlog along. Deterministic for a seed.
 */
final class SimulatedFleet {
  private static final long TICK_NS = MILLISECONDS.toNanos(10);
  private static final long POSITION_INTERVAL_NS = SECONDS.toNanos(1) / 1458;

  private static final long MAX_LINK_QUEUE_NS = MILLISECONDS.toNanos(100);

  /** A client's credit, as the duration of its events. */
  private static final long CREDIT_NS = MILLISECONDS.toNanos(1500);

  /** The delays above which a client counts as slow: a few times that of a healthy server. */
  private static final long SLOW_DELAY_NS = MILLISECONDS.toNanos(20);

  /** A server and its faults. */
  static final class ServerModel {
    long lagNs;
    long stoppedNs;
    long periodNs = 1;
    double clientCapacity = 1000;
    int busyPercent;
    double medianRoundTripNs = 1e6;
    double roundTripSigma = 0.3;
    private long queueNs;

    /** The rate of a client with a backlog, as a multiple of the event rate. */
    private double fairShare = 1;

    private int clientCount;
    private Message.Load load = new Message.Load(0, LoadLimit.UNLIMITED, 0, 0, 0);
    private final LoadLimit limit = new LoadLimit(0);

    void setDutyCycle(long stoppedMs, long periodMs) {
      stoppedNs = MILLISECONDS.toNanos(stoppedMs);
      periodNs = MILLISECONDS.toNanos(periodMs);
    }

    /** Returns the first time from {@code timeNs} on at which the process runs. */
    private long findRunTime(long timeNs) {
      return timeNs + Math.max(0, stoppedNs - timeNs % periodNs);
    }
  }

  /** A client with one stream. */
  final class ClientModel implements ProbeTransport {
    final NodeSelector selector = new NodeSelector(random);
    final NodeHealth health = new NodeHealth(selector, this, () -> nowNs, random);

    /** The queue of the client's own link, on the connections that carry its events. */
    long ownQueueNs;

    /** The delay that a busy event loop adds to every response. */
    long eventLoopDelayNs;

    int moveCount;
    private double backlogNs;
    private final Message.ClientReport[] reports = new Message.ClientReport[servers.size()];
    private int node = NodeSelector.NO_NODE;

    @Override
    public void sendProbe(
        int target, Token token, Message.ClientReport report, Consumer<Result> listener) {
      ServerModel server = servers.get(target);
      probeCount++;
      reports[target] = report;
      long arrivalNs = server.findRunTime(nowNs + drawOneWayDelay(server));
      long waitNs = token.position() * POSITION_INTERVAL_NS + server.lagNs - arrivalNs;
      waitNs = Math.max(0, Math.min(MILLISECONDS.toNanos(Message.Probe.TIMEOUT_MS), waitNs));
      long responseNs = server.findRunTime(arrivalNs + waitNs);
      var result =
          new Result(
              (responseNs - server.lagNs) / POSITION_INTERVAL_NS,
              responseNs - arrivalNs,
              server.load);
      schedule(
          responseNs
              + eventLoopDelayNs
              + drawOneWayDelay(server)
              + (target == node
                  ? computeQueueNs()
                  : server.queueNs + (usesNode(this, target) ? ownQueueNs : 0)),
          () -> {
            health.recordBytes(target);
            listener.accept(result);
          });
    }

    @Override
    public void sendWait(int target, Token token, int timeoutMs, Consumer<Boolean> listener) {
      ServerModel server = servers.get(target);
      probeCount++;
      long timeoutNs = MILLISECONDS.toNanos(timeoutMs);
      schedule(
          server.findRunTime(nowNs) + server.queueNs + timeoutNs,
          () -> listener.accept(server.lagNs < timeoutNs));
    }

    private void runTick() {
      int activeNode = selector.getActiveNode();
      ServerModel server = servers.get(activeNode);
      if (node != activeNode && node != NodeSelector.NO_NODE) {
        moveCount++;
      }
      node = activeNode;
      long delayNs = server.lagNs + (long) backlogNs + server.queueNs + ownQueueNs;
      long pauseNs = server.findRunTime(nowNs) - nowNs;
      if (pauseNs == 0) {
        health.recordBytes(node);
        health.recordToken(Token.endOf(1, 0, (nowNs - delayNs) / POSITION_INTERVAL_NS));
      }
      slowTickCount += delayNs + pauseNs > SLOW_DELAY_NS ? 1 : 0;
      health.onTick(true, computeQueueNs());
    }

    private long computeQueueNs() {
      ServerModel server = servers.get(node);
      return Math.max(server.queueNs, (long) (Math.min(backlogNs, CREDIT_NS) / server.fairShare))
          + ownQueueNs;
    }
  }

  /** What happened during one {@link #run}. */
  record Interval(
      double slowFraction, int moveCount, double probesPerClientSecond, int[] maxClientCounts) {}

  private record Task(long timeNs, long sequence, Runnable action) {}

  final List<ServerModel> servers = new ArrayList<>();
  final List<ClientModel> clients = new ArrayList<>();
  private final Random random;
  private final PriorityQueue<Task> tasks =
      new PriorityQueue<>(Comparator.comparingLong(Task::timeNs).thenComparingLong(Task::sequence));
  private long nowNs = SECONDS.toNanos(10);
  private long taskCount;
  private long probeCount;
  private long slowTickCount;

  SimulatedFleet(long seed, int serverCount, int clientCount) {
    random = new Random(seed);
    IntStream.range(0, serverCount).forEach(index -> servers.add(new ServerModel()));
    IntStream.range(0, clientCount).forEach(index -> clients.add(new ClientModel()));
    IntStream.range(0, serverCount).forEach(node -> setState(node, NodeState.FIRST_CONNECT));
  }

  void connectAll() {
    IntStream.range(0, servers.size()).forEach(node -> setState(node, NodeState.REPLICA));
  }

  void setState(int node, NodeState state) {
    for (ClientModel client : clients) {
      client.health.resetNode(node);
      client.selector.setState(node, state);
      client.health.followSelector();
    }
  }

  int countClients(int node) {
    return (int) clients.stream().filter(client -> usesNode(client, node)).count();
  }

  Interval run(double seconds) {
    int initialMoveCount = countMoves();
    int[] maxClientCounts = new int[servers.size()];
    long tickCount = (long) (seconds * 1e9) / TICK_NS;
    probeCount = 0;
    slowTickCount = 0;
    for (long tick = 0; tick < tickCount; tick++) {
      long tickNs = (nowNs / TICK_NS + 1) * TICK_NS;
      while (!tasks.isEmpty() && tasks.peek().timeNs() < tickNs) {
        Task task = tasks.remove();
        nowNs = task.timeNs();
        task.action().run();
      }
      nowNs = tickNs;
      clients.forEach(ClientModel::runTick);
      for (int node = 0; node < servers.size(); node++) {
        updateServer(node);
        maxClientCounts[node] = Math.max(maxClientCounts[node], servers.get(node).clientCount);
      }
    }
    return new Interval(
        (double) slowTickCount / tickCount / clients.size(),
        countMoves() - initialMoveCount,
        probeCount / seconds / clients.size(),
        maxClientCounts);
  }

  private static boolean usesNode(ClientModel client, int node) {
    return (client.selector.getNodesInUseMask() & (1 << node)) != 0;
  }

  private int countMoves() {
    return clients.stream().mapToInt(client -> client.moveCount).sum();
  }

  private void updateServer(int node) {
    ServerModel server = servers.get(node);
    if (nowNs % (10 * TICK_NS) == 0) {
      int[] delaysUs =
          clients.stream()
              .filter(client -> usesNode(client, node))
              .mapToInt(
                  client -> client.reports[node] == null ? 0 : client.reports[node].lastDelayUs())
              .sorted()
              .toArray();
      int slowCount =
          (int)
              clients.stream()
                  .filter(client -> client.reports[node] != null && client.reports[node].isSlow())
                  .count();
      server.clientCount = delaysUs.length;
      server.load =
          new Message.Load(
              server.clientCount,
              server.limit.updateLimit(server.clientCount, clients.size(), slowCount, nowNs),
              100 * slowCount / clients.size(),
              server.busyPercent,
              delaysUs.length == 0 ? 0 : delaysUs[(delaysUs.length - 1) / 2]);
    }
    transmitEvents(server, clients.stream().filter(client -> client.node == node).toList());
  }

  /** Divides one tick of the link's capacity by max-min fairness. */
  private static void transmitEvents(ServerModel server, List<ClientModel> receivers) {
    double capacityNs = server.clientCapacity * TICK_NS;
    int remainingCount = receivers.size();
    double totalBacklogNs = 0;
    for (ClientModel client :
        receivers.stream()
            .sorted(Comparator.comparingDouble(client -> client.backlogNs))
            .toList()) {
      server.fairShare = capacityNs / remainingCount-- / TICK_NS;
      double sentNs = Math.min(client.backlogNs + TICK_NS, server.fairShare * TICK_NS);
      client.backlogNs += TICK_NS - sentNs;
      capacityNs -= sentNs;
      totalBacklogNs += Math.min(client.backlogNs, MAX_LINK_QUEUE_NS);
    }
    server.queueNs = (long) Math.min(MAX_LINK_QUEUE_NS, totalBacklogNs / server.clientCapacity);
  }

  private long drawOneWayDelay(ServerModel server) {
    return (long)
        (server.medianRoundTripNs / 2 * Math.exp(server.roundTripSigma * random.nextGaussian()));
  }

  private void schedule(long timeNs, Runnable action) {
    tasks.add(new Task(timeNs, taskCount++, action));
  }
}

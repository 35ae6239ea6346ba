package io.tidemark.server.gateway;

import io.tidemark.protocol.Token;
import io.tidemark.protocol.task.GuardedScheduler;
import io.tidemark.server.binary.ServedShard;
import io.tidemark.server.delivery.EventSource;
import io.tidemark.server.http.LocalShards;
import io.tidemark.server.limit.FairLimit;
import io.tidemark.server.limit.MemoryBudget;
import io.tidemark.server.read.GatedReads;
import io.tidemark.server.read.TokenReads;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledExecutorService;
import org.jspecify.annotations.Nullable;

/** A gateway's shards, as its HTTP API uses them. Thread-safe. */
final class GatewayHttpShards implements LocalShards, AutoCloseable {
  private final String serverId;
  private final MemoryBudget memory;
  private final FairLimit waitingBytes;
  private final ScheduledExecutorService executor = new GuardedScheduler("tidemark-read", 1);
  private final Map<Integer, ServedShard> shardsByNumber = new ConcurrentHashMap<>();

  /** Created on first use, because each costs a wakeup whenever its shard advances. */
  private final Map<Integer, GatedReads> readsByShard = new ConcurrentHashMap<>();

  GatewayHttpShards(String serverId, long maxWaitingBytes, MemoryBudget memory) {
    this.serverId = serverId;
    this.memory = memory;
    waitingBytes = new FairLimit(maxWaitingBytes);
  }

  void addShard(ServedShard shard) {
    shardsByNumber.put(shard.reader().getShard(), shard);
  }

  @Override
  public String getServerName() {
    return serverId;
  }

  @Override
  public List<EventSource> listEventSources() {
    return shardsByNumber.values().stream().map(ServedShard::events).toList();
  }

  @Override
  public @Nullable EventSource findEvents(int shard) {
    ServedShard served = shardsByNumber.get(shard);
    return served == null ? null : served.events();
  }

  /** Only a node can check a token of another history. */
  @Override
  public @Nullable TokenReads findReads(Token token) {
    ServedShard served = shardsByNumber.get(token.shard());
    if (served == null || !served.reader().verifyToken(token.historyId(), token.position())) {
      return null;
    }
    return readsByShard.computeIfAbsent(
        token.shard(),
        shard -> new GatedReads(serverId, served.reader(), executor, waitingBytes, memory));
  }

  @Override
  public void close() {
    readsByShard.values().forEach(GatedReads::close);
    executor.shutdown();
  }
}

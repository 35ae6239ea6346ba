package io.tidemark.server.log;

import io.tidemark.protocol.json.Json;
import java.util.List;
import java.util.stream.Stream;

/** The forks of a log, replicated through that log. Thread-safe. */
public final class ForkStore implements ReplicatedState {
  /** The name in the log. Its suffix is the version of the command and snapshot formats. */
  public static final String STATE_NAME = "forks-v1";

  record Command(long term, long timeMs) {}

  private final CommittedLog log;
  private volatile List<Lineage.Fork> forks = List.of();

  ForkStore(CommittedLog log) {
    this.log = log;
  }

  /** Returns the command that forks the log at its end, at most once per {@code term}. */
  public static byte[] encodeCommand(long term, long timeMs) {
    return Json.toBytes(new Command(term, timeMs));
  }

  List<Lineage.Fork> getForks() {
    return forks;
  }

  @Override
  public byte[] applyCommand(byte[] bytes) {
    Command command = Json.fromBytes(bytes, Command.class);
    if (log.getGenesis() != null && command.term() > log.getLineage().getLastForkTerm()) {
      long historyId = HistoryIds.createFork(log.getLineage().getCurrentId(), command.timeMs());
      var fork = new Lineage.Fork(historyId, log.getLastPosition(), command.term());
      forks = Stream.concat(forks.stream(), Stream.of(fork)).toList();
    }
    return new byte[0];
  }

  @Override
  public byte[] saveSnapshot() {
    return forks.isEmpty() ? new byte[0] : Json.toBytes(forks);
  }

  @Override
  public void restoreSnapshot(byte[] snapshot) {
    forks = List.of(Json.fromBytes(snapshot, Lineage.Fork[].class));
  }
}

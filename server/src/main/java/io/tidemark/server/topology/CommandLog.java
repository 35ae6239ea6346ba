package io.tidemark.server.topology;

import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** What the topology needs of the local shard's consensus. Thread-safe and non-blocking. */
public interface CommandLog {
  /** The result of {@link #getLeaderTerm} on a node that cannot propose commands itself. */
  long NO_TERM = -1;

  /** Returns whether the shard has a history and a leader, and all its nodes know the commands. */
  boolean acceptsCommands();

  /** Returns the term that this node leads while {@link #acceptsCommands}, or {@link #NO_TERM}. */
  long getLeaderTerm();

  /** Returns the id of the log's first entry, or null while it has none. */
  @Nullable String getGenesisId();

  /** Commits a command and yields its result. A failed future means an unknown outcome. */
  CompletableFuture<byte[]> submitCommand(String stateName, byte[] command);

  /**
   * Like {@link #submitCommand}, but fails unless this node appends it as the leader of {@code
   * term}.
   */
  CompletableFuture<byte[]> submitCommandInTerm(String stateName, byte[] command, long term);
}

package io.tidemark.server.role;

import io.tidemark.mysql.control.WriterActivity;
import java.time.Duration;

/**
 * Admits and refuses the users of the running local MySQL server and their writes. All calls come
 * from one thread, and block for a bounded time.
 */
public interface WriteFence {
  /** Disconnects and refuses all users, or admits them again. */
  void setOffline(boolean isOffline) throws DatabaseException;

  /** Admits users and their writes. */
  void allowWrites() throws DatabaseException;

  /** Returns once no commit is in progress and none can start. Times out while a commit waits. */
  void refuseWrites() throws DatabaseException;

  /** Makes the completed commits durable, also while another commit waits. */
  void flushCommits() throws DatabaseException;

  /** Returns whether a user's statement or transaction has run for {@code age}. */
  boolean hasSessionOlderThan(Duration age) throws DatabaseException;

  /** Returns what the sessions that {@link #setOffline} has killed still do. */
  WriterActivity readWriterActivity() throws DatabaseException;
}

package io.tidemark.server.log;

import org.jspecify.annotations.Nullable;

/** Reads single committed transactions, for which a cursor would read a block each. Thread-safe. */
public interface TransactionLookup {
  /** The reads of one thread, which are cheapest in ascending order. Not thread-safe. */
  interface Session extends AutoCloseable {
    /**
     * Returns the transaction at the committed {@code position}. Returns null if only a cursor can
     * read it, because it is old, large or part of an XA transaction. It can block, and throws like
     * {@link LogCursor#poll}.
     */
    @Nullable LoggedTransaction readTransaction(long position);

    @Override
    default void close() {}
  }

  Session openSession();
}

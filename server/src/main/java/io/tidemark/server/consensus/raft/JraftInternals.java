package io.tidemark.server.consensus.raft;

import com.alipay.sofa.jraft.FSMCaller;
import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.core.BallotBox;
import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.core.State;
import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.storage.LogManager.StableClosure;
import com.alipay.sofa.jraft.storage.impl.LogManagerImpl;
import com.alipay.sofa.jraft.util.RepeatedTimer;
import com.alipay.sofa.jraft.util.Utils;
import com.lmax.disruptor.EventHandler;
import com.lmax.disruptor.EventProcessor;
import com.lmax.disruptor.ExceptionHandler;
import com.lmax.disruptor.RingBuffer;
import com.lmax.disruptor.WaitStrategy;
import com.lmax.disruptor.dsl.Disruptor;
import io.tidemark.server.log.store.EntryId;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.util.Queue;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongConsumer;

/**
 * The only code that uses private members of JRaft 1.4.1, for what its public API lacks; see
 * journal/decisions/raft-integration.md. All members are looked up when Raft starts, so an
 * incompatible version fails every cluster test. Thread-safe.
 */
final class JraftInternals {
  private static final long HALT_POLL_INTERVAL_NS = 200_000;

  private final NodeImpl node;
  private final Lock nodeLock;
  private final LogManagerImpl logManager;
  private final Lock logLock;
  private final BallotBox ballotBox;
  private final FSMCaller fsmCaller;
  private final Field committedIndex;
  private final Field diskClosure;
  private final Field currentTerm;
  private final Method stepDown;
  private final Method truncatePrefix;
  private final Method updateLastLeaderTimestamp;
  private final Method handleElectionTimeout;
  private final Method handleVoteTimeout;

  /** Accesses an initialized node. */
  JraftInternals(NodeImpl node) {
    this.node = node;
    try {
      nodeLock = readField(node, "writeLock", Lock.class);
      logManager = readField(node, "logManager", LogManagerImpl.class);
      logLock = readField(logManager, "writeLock", Lock.class);
      ballotBox = readField(node, "ballotBox", BallotBox.class);
      fsmCaller = readField(node, "fsmCaller", FSMCaller.class);
      Object applyEvent = readField(fsmCaller, "taskQueue", RingBuffer.class).get(0);
      committedIndex = findField(applyEvent.getClass(), "committedIndex");
      Object diskEvent = readField(logManager, "diskQueue", RingBuffer.class).get(0);
      diskClosure = findField(diskEvent.getClass(), "done");
      currentTerm = findField(node.getClass(), "currTerm");
      stepDown = findMethod(node, "stepDown", long.class, boolean.class, Status.class);
      updateLastLeaderTimestamp = findMethod(node, "updateLastLeaderTimestamp", long.class);
      handleElectionTimeout = findMethod(node, "handleElectionTimeout");
      handleVoteTimeout = findMethod(node, "handleVoteTimeout");
      truncatePrefix = findMethod(logManager, "truncatePrefix", long.class, Lock.class);
    } catch (ReflectiveOperationException e) {
      throw createLinkageError(e);
    }
  }

  /** Ends the thread that appends proposals to the log in memory. */
  JraftQueue.Source<Object> detachProposalQueue() {
    return detachQueue(node, "applyDisruptor");
  }

  /** Ends the thread that writes the log to disk. */
  JraftQueue.Source<Object> detachDiskQueue() {
    return detachQueue(logManager, "disruptor");
  }

  /** Ends the thread that calls the state machine. */
  JraftQueue.Source<Object> detachApplyQueue() {
    return detachQueue(fsmCaller, "disruptor");
  }

  /** Makes {@code ring} report its publications to {@code strategy}. */
  static void setWaitStrategy(RingBuffer<?> ring, WaitStrategy strategy) {
    try {
      Object sequencer = readField(ring, "sequencer", Object.class);
      findField(sequencer.getClass(), "waitStrategy").set(sequencer, strategy);
    } catch (ReflectiveOperationException e) {
      throw createLinkageError(e);
    }
  }

  /** Returns whether an event of the disk queue appends entries of at most {@code maxBytes}. */
  boolean isSmallAppend(Object event, int maxBytes) {
    try {
      if (!(diskClosure.get(event) instanceof StableClosure closure)
          || closure.getEntries() == null) {
        return false;
      }
      long sizeBytes = 0;
      for (LogEntry entry : closure.getEntries()) {
        sizeBytes += entry.getData() == null ? 0 : entry.getData().remaining();
      }
      return sizeBytes <= maxBytes;
    } catch (IllegalAccessException e) {
      throw createLinkageError(e);
    }
  }

  /** Returns whether an event of the apply queue commits at most {@code maxEntryCount} entries. */
  boolean isSmallCommit(Object event, int maxEntryCount) {
    try {
      long index = committedIndex.getLong(event); // It is 0 in the other types of event.
      return index > 0 && index - fsmCaller.getLastAppliedIndex() <= maxEntryCount;
    } catch (IllegalAccessException e) {
      throw createLinkageError(e);
    }
  }

  /** Returns the last entry, synced or not. */
  EntryId getLastId() {
    LogId id = logManager.getLastLogId(false);
    return new EntryId(id.getTerm(), id.getIndex());
  }

  /** Returns the term that the entry at {@code index} starts, and throws for any other entry. */
  long getStartedTerm(long index) {
    LogEntry entry = logManager.getEntry(index);
    if (entry == null || entry.getType() != EntryType.ENTRY_TYPE_CONFIGURATION) {
      throw new IllegalStateException("entry " + index + " does not start a term: " + entry);
    }
    return entry.getId().getTerm();
  }

  /** Returns the payload of the entry at {@code index}, which is empty if it starts a term. */
  byte[] getPayload(long index) {
    LogEntry entry = logManager.getEntry(index);
    if (entry == null) {
      throw new IllegalStateException("cannot read entry " + index);
    }
    return JraftLogStorage.getPayload(entry.getData());
  }

  /** Returns whether the log holds the committed entry {@code id}, or held it before retention. */
  boolean hasCommittedEntry(EntryId id) {
    return logManager.getTerm(id.index()) == id.term()
        || id.index() < logManager.getFirstLogIndex();
  }

  /** Returns whether the log holds an entry of another term at the index of {@code id}. */
  boolean conflictsWith(EntryId id) {
    long term = logManager.getTerm(id.index());
    return term != 0 && term != id.term();
  }

  /** Commits up to {@code id}, which a leader has committed, if the log already holds it. */
  void commitIfPresent(EntryId id) {
    if (id.index() > ballotBox.getLastCommittedIndex()
        && logManager.getTerm(id.index()) == id.term()) {
      ballotBox.setLastCommittedIndex(id.index());
    }
  }

  /** Reports each applied index after the state machine has run, also for entries without data. */
  void addAppliedListener(LongConsumer listener) {
    fsmCaller.addLastAppliedLogIndexListener(listener::accept);
  }

  /** Makes a leader step down and ask its most current follower to start an election. */
  void stepDownLeader(long term) {
    nodeLock.lock();
    try {
      if (node.getNodeState() == State.STATE_LEADER && getLastId().term() == term) {
        Status reason = new Status(RaftError.EPERM, "this node gave up leadership");
        invokeMethod(stepDown, node, term, true, reason);
      }
    } finally {
      nodeLock.unlock();
    }
  }

  /** Makes the node a follower in {@code term}, unless it has reached that term. */
  void advanceTerm(long term) {
    nodeLock.lock();
    try {
      if (currentTerm.getLong(node) < term) {
        Status reason = new Status(RaftError.EHIGHERTERMRESPONSE, "a recovery has ended the term");
        invokeMethod(stepDown, node, term, false, reason);
      }
    } catch (IllegalAccessException e) {
      throw createLinkageError(e);
    } finally {
      nodeLock.unlock();
    }
  }

  /** Makes a follower grant pre-votes as if its timeout had passed, and optionally start one. */
  void expireElectionTimeout(boolean startsPreVote) {
    long expiredTimeMs = Utils.monotonicMs() - node.getOptions().getElectionTimeoutMs();
    invokeMethod(updateLastLeaderTimestamp, node, expiredTimeMs);
    if (startsPreVote) {
      invokeMethod(handleElectionTimeout, node);
    }
  }

  /** Makes a follower wait a whole election timeout before its next pre-vote. */
  void restartElectionTimeout() {
    invokeMethod(updateLastLeaderTimestamp, node, Utils.monotonicMs());
  }

  /** Makes a candidate abandon its election and start a pre-vote. */
  void expireVoteTimeout() {
    invokeMethod(handleVoteTimeout, node);
  }

  /** Sets how often timeouts are checked. JRaft's own intervals can double a timeout. */
  void setTimerInterval(int intervalMs) {
    try {
      readField(node, "electionTimer", RepeatedTimer.class).reset(intervalMs);
      readField(node, "stepDownTimer", RepeatedTimer.class).reset(intervalMs);
    } catch (ReflectiveOperationException e) {
      throw createLinkageError(e);
    }
  }

  /** Makes JRaft stop reading entries before {@code firstKeptIndex}, without a new snapshot. */
  void advanceFirstIndex(long firstKeptIndex) {
    logLock.lock();
    if (firstKeptIndex > logManager.getFirstLogIndex()
        && firstKeptIndex <= logManager.getLastLogIndex()) {
      invokeMethod(truncatePrefix, logManager, firstKeptIndex, logLock); // Releases the lock.
    } else {
      logLock.unlock();
    }
  }

  @SuppressWarnings("unchecked") // The types of the events are private.
  private static JraftQueue.Source<Object> detachQueue(Object owner, String fieldName) {
    try {
      Disruptor<Object> disruptor = readField(owner, fieldName, Disruptor.class);
      Object executor = readField(disruptor, "executor", Object.class);
      Thread thread = (Thread) readField(executor, "threads", Queue.class).element();
      // The thread ends between two batches, but misses a halt that precedes its first wait.
      while (thread.isAlive()) {
        disruptor.halt();
        LockSupport.parkNanos(HALT_POLL_INTERVAL_NS);
      }
      Object consumer =
          readField(disruptor, "consumerRepository", Iterable.class).iterator().next();
      EventProcessor processor = readField(consumer, "eventprocessor", EventProcessor.class);
      return new JraftQueue.Source<Object>(
          disruptor.getRingBuffer(),
          processor.getSequence(),
          readField(processor, "eventHandler", EventHandler.class),
          readField(processor, "exceptionHandler", ExceptionHandler.class));
    } catch (ReflectiveOperationException e) {
      throw createLinkageError(e);
    }
  }

  private static LinkageError createLinkageError(ReflectiveOperationException cause) {
    return new LinkageError("this JRaft version is not compatible with 1.4.1", cause);
  }

  private static <T> T readField(Object owner, String name, Class<T> type)
      throws ReflectiveOperationException {
    return type.cast(findField(owner.getClass(), name).get(owner));
  }

  private static Field findField(Class<?> type, String name) throws NoSuchFieldException {
    try {
      Field field = type.getDeclaredField(name);
      field.setAccessible(true);
      return field;
    } catch (NoSuchFieldException e) {
      if (type.getSuperclass() == null) {
        throw e;
      }
      return findField(type.getSuperclass(), name);
    }
  }

  private static Method findMethod(Object owner, String name, Class<?>... parameterTypes)
      throws NoSuchMethodException {
    Method method = owner.getClass().getDeclaredMethod(name, parameterTypes);
    method.setAccessible(true);
    return method;
  }

  private static void invokeMethod(Method method, Object owner, Object... arguments) {
    try {
      method.invoke(owner, arguments);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("JRaft's " + method.getName() + " failed", e);
    }
  }
}

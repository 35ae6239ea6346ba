package io.tidemark.server.role;

import io.tidemark.protocol.NodeRole;
import io.tidemark.protocol.row.TableName;
import io.tidemark.protocol.task.TaskGuard;
import io.tidemark.server.watermark.ServingState;
import io.tidemark.server.watermark.Watermark;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The thread that drives a {@link RoleMachine}. Thread-safe. */
public final class RoleThread implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(RoleThread.class);
  private static final Duration STEP_INTERVAL = Duration.ofMillis(50);

  private final RoleContext context;
  private final ServingState servingState;
  private final RoleMachine machine;
  private final Semaphore wakeups = new Semaphore(0);
  private final Thread thread = TaskGuard.createThread("role", this::runMachine);
  private volatile boolean isClosed;

  public RoleThread(RoleContext context, ServingState servingState) {
    this.context = context;
    this.servingState = servingState;
    machine = new RoleMachine(context, servingState);
  }

  public void start() {
    context.consensus().addListener(this::wakeUp);
    context
        .watermarks()
        .visible()
        .addListener(
            () -> {
              if (machine.isPromoting()
                  || context.watermarks().visible().get() == Watermark.UNKNOWN) {
                wakeUp();
              }
            });
    thread.start();
  }

  /** Runs the next step without delay. */
  public void wakeUp() {
    wakeups.release();
  }

  /** See {@link NodeControl#switchOver}. */
  public CompletableFuture<String> switchOver(@Nullable String targetNodeId) {
    CompletableFuture<String> result = machine.requestSwitchover(targetNodeId);
    wakeUp();
    return result;
  }

  /** See {@link NodeControl#forceSwitchover}. */
  public CompletableFuture<String> forceSwitchover(String targetNodeId, Set<TableName> tables) {
    CompletableFuture<String> result = machine.forceSwitchover(targetNodeId, tables);
    wakeUp();
    return result;
  }

  /** See {@link NodeControl#forcePromote}. */
  public void forcePromote() {
    machine.forcePromote();
    wakeUp();
  }

  public String describe() {
    return machine.describe();
  }

  private void runMachine() {
    try {
      while (!isClosed) {
        wakeups.drainPermits();
        if (!machine.runStep()) {
          wakeups.tryAcquire(STEP_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } finally {
      servingState.update(NodeRole.RECOVERING, false);
      context.getLocalState().setRole(NodeRole.RECOVERING, false);
      context.resignLeadership();
    }
  }

  /** Moves the primary role to a peer, if there is one, and stops serving. MySQL keeps running. */
  @Override
  public void close() throws InterruptedException {
    if (servingState.getRole() == NodeRole.PRIMARY) {
      try {
        machine.requestShutdownSwitchover().get();
      } catch (ExecutionException e) {
        LOGGER.info("Stopping without a successor: {}", e.getMessage());
      }
    }
    isClosed = true;
    wakeUp();
    thread.join();
  }
}

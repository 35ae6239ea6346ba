package io.tidemark.client.internal.group;

import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Consumer;

/**
 * What the shards of one group member share. Immutable.
 *
 * @param usesBatches if false, each call of {@code handler} has one event
 * @param coordinator owns the consumer's state
 * @param workers the threads that call the handler
 * @param origin confined to the coordinator
 * @param budget confined to the coordinator
 * @param onFailure stops the consumer with an error; thread-safe
 */
public record GroupContext(
    GroupClient client,
    GroupSettings options,
    String memberId,
    GroupSettings.HandlerCall handler,
    boolean usesBatches,
    SerialExecutor coordinator,
    ScheduledExecutorService timer,
    HandlerPool workers,
    GroupOrigin origin,
    EventBudget budget,
    HandlerWatchdog watchdog,
    Consumer<Throwable> onFailure) {}

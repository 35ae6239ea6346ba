package io.tidemark.server.binary;

import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.TableSets;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.wire.Message;
import io.tidemark.server.admission.KeyUsage;
import io.tidemark.server.security.Principal;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Routes the frames of an authenticated connection. Confined to its event loop. */
final class ClientSession {
  final Principal principal;
  final KeyUsage usage;
  final ConnectionSubscriptions subscriptions;
  final ConnectionReads reads;
  final ConnectionProbes probes;
  private final ClientConnection connection;
  private final ConnectionGroup group;

  ClientSession(ClientConnection connection, ConnectionGroup group, Principal principal) {
    this.connection = connection;
    this.group = group;
    this.principal = principal;
    usage = group.context.admission().getUsage(principal);
    subscriptions = new ConnectionSubscriptions(connection, group, principal);

    probes = new ConnectionProbes(connection, group, subscriptions);
    reads = new ConnectionReads(connection, group, principal, subscriptions.unansweredReads);
  }

  /** Handles one message. Throws only for a protocol violation, which ends the connection. */
  void handleMessage(Message message) {
    if (message instanceof Message.Credit credit) {
      subscriptions.addCredit(credit.id(), credit.creditBytes());
    } else if (message instanceof Message.Ping) {
      connection.announceRole();
    } else if (message instanceof Message.Probe probe) {
      runRequest(probe, () -> probes.handleProbe(probe));
    } else if (message instanceof Message.DefineTable definition) {
      reads.defineTable(definition);
    } else if (message instanceof Message.Subscribe request) {
      runRequest(request, () -> subscriptions.openSubscription(request));
    } else if (message instanceof Message.FollowEffects) {
      subscriptions.followEffects(message.id());
    } else if (message instanceof Message.QuotaKey quotaKey) {
      subscriptions.setQuotaKey(quotaKey);
    } else if (message instanceof Message.Cancel) {
      subscriptions.cancelSubscription(message.id());
    } else if (message instanceof Message.WaitForToken wait) {
      answerLater(
          wait, () -> group.getShard(wait.token().shard()).waits().awaitToken(principal, wait));
    } else if (message instanceof Message.WaitForGtid wait) {
      answerLater(wait, () -> group.getShard(wait.shard()).waits().awaitGtid(principal, wait));
    } else if (message instanceof Message.GetCurrentToken request) {
      answerLater(
          request,
          () -> {
            usage.admitRead(1);
            return group.getShard(request.shard()).waits().getCurrentToken(principal, request);
          });
    } else if (message instanceof Message.GetTopology) {
      connection.sendMessage(group.context.topology().get());
    } else if (message instanceof Message.DescribeKey) {
      List<String> tables =
          principal.canReadAllTables()
              ? List.of()
              : TableSets.normalize(principal.getTablePatterns());
      connection.sendMessage(new Message.KeyTables(message.id(), tables));
    } else if (message instanceof Message.CheckThrottle check) {
      runRequest(check, () -> answerThrottleCheck(check));
    } else if (message instanceof Message.Group request) {
      answerLater(request, () -> handleGroupRequest(request));
    } else {
      throw TidemarkException.of(
          ErrorCode.INVALID_REQUEST, "unexpected frame " + message.getClass().getSimpleName());
    }
  }

  private CompletableFuture<Message> handleGroupRequest(Message.Group message) {
    return group
        .getShard(message.request().shard())
        .groups()
        .handleRequest(principal, message.request())
        .thenApply(statuses -> new Message.GroupResult(message.id(), statuses));
  }

  private void answerThrottleCheck(Message.CheckThrottle check) {
    String reason = group.getShard(check.shard()).throttle().checkThrottle().orElse("");
    connection.sendMessage(new Message.ThrottleResult(check.id(), reason));
  }

  private void answerLater(Message request, Supplier<CompletableFuture<? extends Message>> action) {
    runRequest(
        request,
        () ->
            action
                .get()
                .whenCompleteAsync(
                    (response, failure) -> {
                      if (failure == null) {
                        connection.sendMessage(response);
                      } else {
                        connection.sendFailure(request.id(), failure);
                      }
                    },
                    group::executeTask));
  }

  private void runRequest(Message request, Runnable action) {
    try {
      action.run();
    } catch (TidemarkException e) {
      connection.sendFailure(request.id(), e);
    }
  }
}

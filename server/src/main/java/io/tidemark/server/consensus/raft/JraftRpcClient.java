package io.tidemark.server.consensus.raft;

import com.alipay.sofa.jraft.ReplicatorGroup;
import com.alipay.sofa.jraft.error.RemotingException;
import com.alipay.sofa.jraft.option.RpcOptions;
import com.alipay.sofa.jraft.rpc.InvokeCallback;
import com.alipay.sofa.jraft.rpc.InvokeContext;
import com.alipay.sofa.jraft.rpc.RpcClient;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowResponse;
import com.alipay.sofa.jraft.util.Endpoint;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import io.tidemark.server.consensus.transport.LinkType;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Sends JRaft's requests through the peer transport. It reports every peer as connected, because
 * JRaft would otherwise wait for a connection while it holds the node's lock. Thread-safe.
 */
final class JraftRpcClient implements RpcClient {
  private record Call(byte type, Parser<? extends Message> responseParser, boolean isInline) {}

  private volatile @Nullable JraftOptions options;

  @Override
  public boolean init(RpcOptions rpcOptions) {
    options = (JraftOptions) rpcOptions;
    return true;
  }

  @Override
  public void invokeAsync(
      Endpoint endpoint,
      Object request,
      InvokeContext context,
      InvokeCallback callback,
      long timeoutMs)
      throws RemotingException {
    JraftOptions nodeOptions = Objects.requireNonNull(options);
    Call call = describeCall(request);
    if (call.type() == MessageType.REQUEST_VOTE && nodeOptions.isRecovering()) {
      throw new RemotingException("a recovering node is not a candidate");
    }
    CompletableFuture<byte[]> response = new CompletableFuture<>();
    response.whenComplete(
        (body, error) -> {
          if (error != null) {
            callback.executor().execute(() -> callback.complete(null, error));
          } else if (call.isInline()) {
            completeCall(call, body, callback);
          } else {
            callback.executor().execute(() -> completeCall(call, body, callback));
          }
        });
    byte[] body = ((Message) request).toByteArray();
    // The peer fsyncs entries on the thread that receives them, which must not delay heartbeats.
    boolean hasEntries =
        request instanceof AppendEntriesRequest append && append.getEntriesCount() > 0;
    nodeOptions
        .getTransport()
        .sendRequest(
            endpoint.getIp(),
            hasEntries ? LinkType.ENTRIES : LinkType.CONTROL,
            call.type(),
            body,
            Duration.ofMillis(timeoutMs),
            response);
  }

  @Override
  public Object invokeSync(Endpoint endpoint, Object request, InvokeContext context, long timeoutMs)
      throws RemotingException {
    throw new RemotingException("synchronous requests are not supported");
  }

  @Override
  public boolean checkConnection(Endpoint endpoint) {
    return true;
  }

  @Override
  public boolean checkConnection(Endpoint endpoint, boolean createIfAbsent) {
    return true;
  }

  @Override
  public void closeConnection(Endpoint endpoint) {}

  @Override
  public void registerConnectEventListener(ReplicatorGroup replicatorGroup) {}

  @Override
  public void shutdown() {}

  private static Call describeCall(Object request) throws RemotingException {
    if (request instanceof AppendEntriesRequest append) {
      // The acknowledgment of uncommitted entries is handled on the event loop. That of older ones
      // is not, because JRaft responds to it by reading more entries from disk.
      boolean isAtTail =
          append.getEntriesCount() > 0
              && append.getPrevLogIndex() + append.getEntriesCount() > append.getCommittedIndex();
      return new Call(MessageType.APPEND_ENTRIES, AppendEntriesResponse.parser(), isAtTail);
    }
    if (request instanceof RequestVoteRequest) {
      return new Call(MessageType.REQUEST_VOTE, RequestVoteResponse.parser(), false);
    }
    if (request instanceof TimeoutNowRequest) {
      return new Call(MessageType.TIMEOUT_NOW, TimeoutNowResponse.parser(), false);
    }
    if (request instanceof InstallSnapshotRequest) {
      return new Call(MessageType.INSTALL_SNAPSHOT, InstallSnapshotResponse.parser(), false);
    }
    throw new RemotingException("unsupported request " + request.getClass().getName());
  }

  private static void completeCall(Call call, byte[] body, InvokeCallback callback) {
    try {
      callback.complete(call.responseParser().parseFrom(body), null);
    } catch (InvalidProtocolBufferException e) {
      callback.complete(null, e);
    }
  }
}

package io.tidemark.client;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tidemark.client.internal.transport.FrameAssembler;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.GroupRequest;
import io.tidemark.protocol.GroupStatus;
import io.tidemark.protocol.NodeRole;
import io.tidemark.protocol.SnapshotProgress;
import io.tidemark.protocol.StartPosition;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.row.Key;
import io.tidemark.protocol.row.Row;
import io.tidemark.protocol.wire.Capabilities;
import io.tidemark.protocol.wire.Capability;
import io.tidemark.protocol.wire.EventCodec;
import io.tidemark.protocol.wire.FrameType;
import io.tidemark.protocol.wire.Frames;
import io.tidemark.protocol.wire.Message;
import io.tidemark.protocol.wire.MessageCodec;
import io.tidemark.protocol.wire.ReadRequestCodec;
import io.tidemark.protocol.wire.ReadResultCodec;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import javax.net.ServerSocketFactory;
import javax.net.ssl.SSLServerSocket;

/**
 * A node with injectable faults that speaks the binary protocol on a loopback socket. Position N of
 * its log inserts the order with id N. Each connection holds at most one subscription.
 */
final class MockNode implements AutoCloseable {
  static final String API_KEY = "valid-key";

  final String id;
  final AtomicInteger readCount = new AtomicInteger();
  final AtomicInteger sentEventCount = new AtomicInteger();
  final AtomicInteger subscriptionCount = new AtomicInteger();
  final AtomicInteger connectionCount = new AtomicInteger();
  final AtomicInteger pingCount = new AtomicInteger();
  final AtomicInteger probeCount = new AtomicInteger();
  volatile NodeRole role;
  volatile long historyId = 1;
  volatile long logPosition;
  volatile boolean frozen;
  volatile String apiKey = API_KEY;
  volatile boolean endsSubscriptions;
  volatile ErrorCode endError = ErrorCode.UNAVAILABLE;
  volatile boolean mysqlPaused;
  volatile ErrorCode readError;
  volatile ErrorCode subscribeError;
  volatile long expiredPosition;
  volatile StartPosition lastStart;
  volatile Message.TopologyResult topology = Message.TopologyResult.EMPTY;
  volatile int redeliveryCount;
  volatile int resultLag;
  volatile int maxBatchEventCount = 1;
  volatile Message.Load load = new Message.Load(1, Integer.MAX_VALUE, 0, 0, 0);
  volatile String status = "NEW";
  volatile SnapshotProgress snapshot;
  volatile Function<GroupRequest, List<GroupStatus>> groupHandler;

  private final ServerSocket listener;

  MockNode(String id, NodeRole role) throws IOException {
    this(id, role, ServerSocketFactory.getDefault());
  }

  MockNode(String id, NodeRole role, ServerSocketFactory sockets) throws IOException {
    listener = sockets.createServerSocket(0, 512, InetAddress.getLoopbackAddress());
    this.id = id;
    this.role = role;
    startThread(this::acceptConnection);
  }

  ClientConfig.Node getConfig() {
    String address = "127.0.0.1:" + listener.getLocalPort();
    String scheme = listener instanceof SSLServerSocket ? "https://" : "http://";
    return new ClientConfig.Node(id, address, scheme + address, address);
  }

  @Override
  public void close() throws IOException {
    listener.close();
  }

  private static void startThread(Runnable task) {
    Thread thread = new Thread(task);
    thread.setDaemon(true);
    thread.start();
  }

  private void acceptConnection() {
    try (Socket socket = listener.accept()) {
      startThread(this::acceptConnection);
      connectionCount.incrementAndGet();
      socket.setSoTimeout(5);
      socket.setTcpNoDelay(true);
      Session session = new Session(socket);
      while (!listener.isClosed() && (frozen || session.exchangeFrames())) {
        Thread.sleep(frozen ? 5 : 0);
      }
    } catch (IOException | InterruptedException e) {
      // The listener or the client has closed its socket.
    }
  }

  private final class Session {
    private final Socket socket;
    private final FrameAssembler assembler = new FrameAssembler(byte[]::new);
    private final ByteBuf input = Unpooled.buffer();
    private final ByteBuf output = Unpooled.buffer();
    private NodeRole reportedRole;
    private Message.Subscribe subscription;
    private boolean hasClientAnnounced;
    private Message.TopologyNotice lastNotice;
    private long sentPosition;
    private long creditBytes;

    Session(Socket socket) {
      this.socket = socket;
    }

    boolean exchangeFrames() throws IOException {
      try {
        if (input.clear().writeBytes(socket.getInputStream(), 4096) < 0) {
          return false;
        }
      } catch (SocketTimeoutException e) {
        // Events and role changes are sent without input too.
      }
      for (ByteBuf frame;
          (frame =
                  assembler.readFrame(
                      input,
                      (type, id, error) -> {
                        throw error;
                      }))
              != null; ) {
        if (Frames.getType(frame, 0) == FrameType.READ) {
          handleRead(frame);
        } else {
          handleMessage(MessageCodec.readMessage(frame));
        }
      }
      if (reportedRole != null && reportedRole != role) {
        reportedRole = role;
        sendMessage(new Message.Pong(role));
      }
      announceTopology();
      if (subscription != null && endsSubscriptions) {
        sendMessage(new Message.Failure(subscription.id(), endError, "injected"));
        subscription = null;
      }
      while (subscription != null && creditBytes > 0 && sentPosition < logPosition) {
        sendBatch(Math.min(maxBatchEventCount, logPosition - sentPosition));
      }
      output.readBytes(socket.getOutputStream(), output.readableBytes()).clear();
      return true;
    }

    private void announceTopology() {
      if (hasClientAnnounced && !topology.notice().equals(lastNotice)) {
        lastNotice = topology.notice();
        sendMessage(lastNotice);
      }
    }

    private void handleMessage(Message message) {
      if (message instanceof Message.Hello hello && !hello.apiKey().equals(apiKey)) {
        sendMessage(new Message.Failure(0, ErrorCode.UNAUTHENTICATED, "unknown API key"));
      } else if (message instanceof Message.Hello) {
        reportedRole = role;
        sendMessage(
            new Message.Announce(
                new Capabilities(
                    Set.of(Capability.LOAD_REPORTS.name(), Capability.TOPOLOGY.name()))));
        sendMessage(new Message.Welcome(Frames.PROTOCOL_VERSION, id, reportedRole));
        sendMessage(new Message.Schema(Orders.SCHEMA));
      } else if (message instanceof Message.Announce) {
        hasClientAnnounced = true;
        announceTopology();
      } else if (message instanceof Message.GetTopology) {
        sendMessage(topology);
      } else if (message instanceof Message.Ping) {
        pingCount.incrementAndGet();
        sendMessage(new Message.Pong(reportedRole));
      } else if (message instanceof Message.Subscribe && subscribeError != null) {
        sendMessage(new Message.Failure(message.id(), subscribeError, "injected"));
      } else if (message instanceof Message.Subscribe subscribe) {
        Token token = subscribe.start().getLogToken();
        long namedPosition =
            subscribe.start() == StartPosition.latest() ? logPosition : expiredPosition;
        lastStart = subscribe.start();
        sentPosition = token == null ? namedPosition : token.position() - redeliveryCount;
        subscription = subscribe;
        subscriptionCount.incrementAndGet();
        creditBytes = subscribe.creditBytes();
        sendBatch(0);
      } else if (message instanceof Message.Credit credit) {
        creditBytes += credit.creditBytes();
      } else if (message instanceof Message.Group group) {
        try {
          sendMessage(new Message.GroupResult(group.id(), groupHandler.apply(group.request())));
        } catch (TidemarkException e) {
          sendMessage(new Message.Failure(group.id(), e.getCode(), e.getMessage()));
        }
      } else if (message instanceof Message.Probe probe) {
        probeCount.incrementAndGet();
        sendMessage(new Message.ProbeResult(probe.id(), logPosition, 0, load));
      } else if (message instanceof Message.WaitForGtid wait) {
        handleMessage(new Message.WaitForToken(wait.id(), Token.endOf(1, wait.shard(), 1), 0));
      } else if (message instanceof Message.Cancel) {
        subscription = null;
      } else if (message instanceof Message.WaitForToken wait) {
        sendMessage(
            mysqlPaused || readError != null || wait.token().position() > logPosition
                ? new Message.Failure(wait.id(), ErrorCode.NOT_VISIBLE_YET, "injected")
                : new Message.WaitResult(
                    wait.id(),
                    Token.endOf(1, wait.token().shard(), logPosition),
                    getConfig().mysqlAddress()));
      }
    }

    private void handleRead(ByteBuf frame) {
      readCount.incrementAndGet();
      int requestId = Frames.getId(frame, 0);
      ErrorCode error = readError;
      if (error != null) {
        sendMessage(new Message.Failure(requestId, error, "injected"));
      } else if (!mysqlPaused) {
        byte[] bytes = ByteBufUtil.getBytes(frame);
        long position = ReadRequestCodec.getPosition(bytes, 0) - resultLag;
        long fingerprint = Orders.SCHEMA.getFingerprint();
        int frameIndex =
            ReadResultCodec.writeHeader(output, requestId, position, fingerprint, true, 0);
        for (Key key : ReadRequestCodec.copyKeys(bytes, 0)) {
          ReadResultCodec.writeRow(output, Row.of(Orders.SCHEMA, key.getLong(0), status));
        }
        Frames.endFrame(output, frameIndex);
      }
    }

    private void sendBatch(long eventCount) {
      int shard = subscription.shard();
      Token resumeToken = Token.endOf(historyId, shard, sentPosition + eventCount);
      int frameIndex = EventCodec.beginBatch(output, subscription.id(), resumeToken, snapshot);
      while (sentPosition < resumeToken.position()) {
        sentPosition++;
        EventCodec.writeEvent(output, Orders.createEvent(shard, sentPosition, sentPosition));
        sentEventCount.incrementAndGet();
      }
      Frames.endFrame(output, frameIndex);
      creditBytes -= output.writerIndex() - frameIndex;
    }

    private void sendMessage(Message message) {
      MessageCodec.writeMessage(output, message);
    }
  }
}

package io.tidemark.it.fault;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tidemark.client.JdbcClient;
import io.tidemark.client.TidemarkClient;
import io.tidemark.it.support.TestCluster;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.NodeRole;
import io.tidemark.protocol.NodeStatus;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.TokenSet;
import io.tidemark.protocol.json.Json;
import io.tidemark.protocol.row.Key;
import io.tidemark.protocol.wire.Frames;
import io.tidemark.protocol.wire.Message;
import io.tidemark.protocol.wire.MessageCodec;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.net.http.HttpResponse;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import javax.sql.DataSource;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Current tokens on one shard with a gateway, and while its primary is cut off or deposed. */
@Timeout(300)
class CurrentTokenIT {
  private static final int REQUEST_ID = 7;

  private static FaultCluster faults;
  private static TestCluster cluster;
  private static TidemarkClient client;
  private static TidemarkClient gatewayClient;

  @BeforeAll
  static void startCluster() throws Exception {
    faults = new FaultCluster(TestCluster.builder().shardCount(1));
    cluster = faults.getCluster();
    cluster.start();
    faults.startGateway();
    cluster.executeSql(
        0,
        "CREATE DATABASE shop",
        "CREATE TABLE shop.counts (id INT PRIMARY KEY, n INT)",
        "INSERT shop.counts VALUES (1, 0)");
    client = cluster.connectClient();
    gatewayClient = TidemarkClient.connect(faults.getGatewayConfig());
  }

  @AfterAll
  static void stopCluster() throws Exception {
    client.close();
    gatewayClient.close();
    faults.close();
  }

  @Test
  void readWithACurrentTokenSeesTheLastWrite() throws Exception {
    ThreadLocal<TokenSet> requestTokens = new ThreadLocal<>();
    try (Connection writer = cluster.openPrimaryConnection(0);
        Statement statement = writer.createStatement();
        JdbcClient jdbc = JdbcClient.connect(cluster.getClientConfig())) {
      DataSource replicas = jdbc.getReadDataSource(0, requestTokens::get);
      for (int count = 1; count <= 90; count++) {
        statement.execute("UPDATE shop.counts SET n = " + count);
        Token token =
            switch (count % 3) {
              case 0 -> client.getCurrentToken(0);
              case 1 -> gatewayClient.getCurrentToken(0);
              default ->
                  Token.parse(
                      Json.MAPPER
                          .readTree(postToken("{\"shard\":0}").body())
                          .path("token")
                          .asText());
            };
        assertThat(client.readRow(token, "shop.counts", Key.of(1)).getValues())
            .containsExactly(1L, (long) count);
        assertThat(token.position()).isEqualTo(jdbc.getCommitToken(0, writer).position());

        statement.execute("UPDATE shop.counts SET n = " + -count);
        requestTokens.set(
            count % 2 == 0
                ? null
                : TokenSet.parse(TokenSet.of(client.getCurrentToken(0)).toString()));
        try (Connection replica = replicas.getConnection();
            Statement query = replica.createStatement();
            ResultSet result = query.executeQuery("SELECT n FROM shop.counts")) {
          assertThat(result.next()).isTrue();
          assertThat(result.getInt(1)).isEqualTo(-count);
        }
      }
    }
    assertThat(postToken("{}").statusCode()).isEqualTo(400);
    assertThat(postToken("{\"shard\":9}").statusCode()).isEqualTo(404);
  }

  @Test
  void partitionedPrimaryGivesNoToken() throws Exception {
    cluster.waitUntilHealthy();
    FaultNode primary = faults.getNode(cluster.waitForPrimary(0).id());
    try (Socket socket = connectTo(primary)) {
      sendMessage(socket, new Message.GetCurrentToken(REQUEST_ID, 0, 5_000));
      assertThat(readResponse(socket, REQUEST_ID)).isInstanceOf(Message.WaitResult.class);

      primary.isolateFromPeers();
      sendMessage(socket, new Message.GetCurrentToken(REQUEST_ID, 0, 5_000));
      assertThat(readResponse(socket, REQUEST_ID))
          .hasFieldOrPropertyWithValue("code", ErrorCode.UNAVAILABLE);
      assertCurrentTokensCover(writeOnSuccessorOf(primary));
    } finally {
      faults.getNetwork().healAll();
    }
  }

  @Test
  void deposedPrimaryGivesNoTokenWhenItResumes() throws Exception {
    cluster.waitUntilHealthy();
    FaultNode primary = faults.getNode(cluster.waitForPrimary(0).id());
    try (Socket socket = connectTo(primary)) {
      // The partition keeps it from learning of the new term before it handles the request.
      cluster.signalNode(primary.getId(), "STOP");
      primary.isolateFromPeers();
      Token written;
      try {
        written = writeOnSuccessorOf(primary);
        sendMessage(socket, new Message.GetCurrentToken(REQUEST_ID, 0, 5_000));
      } finally {
        cluster.signalNode(primary.getId(), "CONT");
      }
      assertThat(readResponse(socket, REQUEST_ID))
          .hasFieldOrPropertyWithValue("code", ErrorCode.UNAVAILABLE);
      assertCurrentTokensCover(written);
    } finally {
      faults.getNetwork().healAll();
    }
  }

  private static Token writeOnSuccessorOf(FaultNode former) throws Exception {
    List<NodeStatus> successors = new ArrayList<>();
    cluster.waitUntil(
        "another node is primary",
        () -> {
          Stream.of("s0-a", "s0-b", "s0-c")
              .filter(id -> !id.equals(former.getId()))
              .map(cluster::getStatus)
              .filter(status -> status.role() == NodeRole.PRIMARY)
              .forEach(successors::add);
          return !successors.isEmpty();
        });
    try (Connection writer = cluster.openConnection(successors.get(0).mysqlAddress());
        Statement statement = writer.createStatement();
        JdbcClient jdbc = JdbcClient.connect(cluster.getClientConfig())) {
      statement.execute("UPDATE shop.counts SET n = n + 1000");
      return jdbc.getCommitToken(0, writer);
    }
  }

  private static void assertCurrentTokensCover(Token written) throws Exception {
    for (TidemarkClient reader : List.of(client, gatewayClient)) {
      assertThat(reader.getCurrentTokenAsync(0, TestCluster.TIMEOUT).get())
          .isGreaterThanOrEqualTo(written);
    }
  }

  private static HttpResponse<String> postToken(String body) throws Exception {
    return cluster.postJson("s0-b", "/v1/token", body);
  }

  private static Socket connectTo(FaultNode node) throws IOException {
    var self = node.config().self();
    var socket = new Socket(self.host(), self.ports().binary());
    socket.setSoTimeout((int) TestCluster.TIMEOUT.toMillis());
    sendMessage(
        socket,
        new Message.Hello(
            Frames.CONNECTION_ID,
            Frames.PROTOCOL_VERSION,
            cluster.getClientConfig().apiKey(),
            "test"));
    assertThat(readResponse(socket, Frames.CONNECTION_ID)).isInstanceOf(Message.Welcome.class);
    return socket;
  }

  private static void sendMessage(Socket socket, Message message) throws IOException {
    ByteBuf frame = Unpooled.buffer();
    MessageCodec.writeMessage(frame, message);
    socket.getOutputStream().write(ByteBufUtil.getBytes(frame));
  }

  private static Message readResponse(Socket socket, int id) throws IOException {
    var input = new DataInputStream(socket.getInputStream());
    while (true) {
      ByteBuf frame = Unpooled.buffer().writeBytes(input.readNBytes(Frames.HEADER_BYTES));
      frame.writeBytes(
          input.readNBytes(
              Frames.getFrameBytes(frame, 0, Frames.MAX_REQUEST_BYTES) - Frames.HEADER_BYTES));
      Message message = MessageCodec.readMessage(frame);
      if (message.id() == id) {
        return message;
      }
    }
  }
}

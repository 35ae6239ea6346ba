package io.tidemark.it.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.client.ClientConfigFile;
import io.tidemark.client.ClientOptions;
import io.tidemark.client.JdbcClient;
import io.tidemark.client.JdbcOptions;
import io.tidemark.it.support.Gateways;
import io.tidemark.it.support.TestCluster;
import io.tidemark.mysql.control.ChildProcesses;
import io.tidemark.mysql.control.DurableFiles;
import io.tidemark.mysql.control.MysqlAccounts;
import io.tidemark.mysql.control.MysqlEndpoint;
import io.tidemark.mysql.testing.TestPorts;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.NodeStatus;
import io.tidemark.server.admin.AdminClient;
import io.tidemark.server.admin.PasswordClient;
import io.tidemark.server.config.Credentials;
import io.tidemark.server.config.NodeSpec;
import io.tidemark.server.config.PrivateFiles;
import io.tidemark.server.security.CertificateFiles;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpRequest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import org.awaitility.Awaitility;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Changes the credentials of a running cluster whose MySQL servers require TLS. */
@Tag("procedures")
@Timeout(600)
class CredentialRotationIT {
  private static final int ER_ACCESS_DENIED = 1045;

  private static TestCluster cluster;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = TestCluster.builder().mysqlOption("require_secure_transport", "ON").start();
    cluster.executeSql(0, "CREATE DATABASE shop", "CREATE TABLE shop.orders (id INT PRIMARY KEY)");
  }

  @AfterAll
  static void stopCluster() throws Exception {
    cluster.close();
  }

  @BeforeEach
  void startAllNodes() throws Exception {
    cluster.start();
  }

  @Test
  void refusesPlaintextAndFailsOverWithTls() throws Exception {
    NodeStatus primary = cluster.waitForPrimary(0);
    MysqlEndpoint secure = createApplicationEndpoint(primary.id(), loadCredentials());
    assertThatThrownBy(
            new MysqlEndpoint(secure.host(), secure.port(), secure.user(), secure.password())
                ::openConnection)
        .hasMessageContaining("require_secure_transport");

    cluster.executeSql(
        0, "XA START 'x'", "INSERT INTO shop.orders VALUES (1)", "XA END 'x'", "XA PREPARE 'x'");
    cluster.signalMysql(primary.id(), "STOP");
    cluster.waitUntil(
        "another node is primary", () -> !cluster.waitForPrimary(0).id().equals(primary.id()));
    cluster.executeSql(0, "XA COMMIT 'x'");
    cluster.assertAllCopiesReturn("SELECT id FROM shop.orders", "1");
  }

  @Test
  void rotatesPasswordsWithoutRefusingALogin() throws Exception {
    Credentials previous = loadCredentials();
    String stoppedNodeId = cluster.getReplicas(0).get(0).id();
    cluster.killNode(stoppedNodeId);
    AtomicBoolean isDone = new AtomicBoolean();
    FutureTask<Void> logins = new FutureTask<>(() -> logInUntil(isDone));
    new Thread(logins).start();
    try {
      cluster.runCommand("passwords", "rotate").assertSuccess();
      // This node's MySQL has only the old passwords, and its secrets.yaml only the new ones.
      cluster.start();
      assertAcceptedByAllNodes(previous, true);
      assertAcceptedByAllNodes(loadCredentials(), true);
      assertThat(cluster.runCommand("passwords", "rotate").stderr()).contains("discard-old");
      assertThat(cluster.runCommand("passwords", "discard-old").stderr())
          .contains("restart these nodes", cluster.waitForPrimary(0).id())
          .doesNotContain(stoppedNodeId);

      cluster.runCommand("rolling-restart").assertSuccess();
      cluster.runCommand("passwords", "discard-old").assertSuccess();

      cluster.runCommand("replace-node", "--node-id", stoppedNodeId).assertSuccess();
      cluster.waitUntilHealthy();
      assertAcceptedByAllNodes(previous, false);
      assertAcceptedByAllNodes(loadCredentials(), true);
    } finally {
      isDone.set(true);
    }
    logins.get();
  }

  @Test
  void repeatedRotationKeepsTheOldPassword() throws Exception {
    Credentials previous = loadCredentials();
    // The state after a command that has changed the shard and then failed.
    Credentials next = previous.withNewPasswords(false);
    next.save(cluster.getConfig().credentialsDirectory().resolve("pending"));
    AdminClient client = cluster.getLocalCluster().getAdminClient();
    String primaryId = cluster.waitForPrimary(0).id();
    new PasswordClient(client, previous).addPasswords(primaryId, next);
    assertThat(cluster.runCommand("passwords", "discard-old").stderr()).contains("incomplete");

    cluster.runCommand("passwords", "rotate", "--application-only").assertSuccess();

    assertThat(loadCredentials()).isEqualTo(next);
    assertAcceptedByAllNodes(previous, true);
    cluster.runCommand("passwords", "discard-old").assertSuccess();
    assertAcceptedByAllNodes(next, true);
    assertThat(isAccepted(createApplicationEndpoint(primaryId, previous))).isFalse();
    assertThatThrownBy(
            () ->
                new PasswordClient(client, Credentials.generate())
                    .addPasswords(primaryId, previous))
        .hasFieldOrPropertyWithValue("code", ErrorCode.PERMISSION_DENIED);
  }

  @Test
  void nodeThatReplaysARotationAcceptsBothPasswords() throws Exception {
    Credentials previous = loadCredentials();
    cluster.runCommand("passwords", "rotate", "--application-only").assertSuccess();
    String nodeId = cluster.getReplicas(0).get(0).id();
    cluster.stopNode(nodeId);
    DurableFiles.deleteRecursively(cluster.getConfig().getNode(nodeId).dataDirectory());

    cluster.start();

    try {
      assertAcceptedByAllNodes(previous, true);
      assertAcceptedByAllNodes(loadCredentials(), true);
    } finally {
      cluster.runCommand("passwords", "discard-old").assertSuccess();
    }
  }

  @Test
  void restartedMysqlKeepsThePreviousCertificateBesideAnInvalidFile() throws Exception {
    NodeStatus replica = cluster.getReplicas(0).get(0);
    Path file =
        CertificateFiles.of(cluster.getConfig().credentialsDirectory(), replica.id())
            .identityFile();
    String validPem = Files.readString(file);
    PrivateFiles.write(file, validPem.substring(0, validPem.length() / 2));
    try {
      ProcessHandle.of(replica.mysqlPid()).orElseThrow().destroyForcibly();
      cluster.waitUntil(
          "MySQL serves again",
          () -> {
            NodeStatus status = cluster.getStatus(replica.id());
            return status.role().isServing() && !replica.mysqlPid().equals(status.mysqlPid());
          });

      assertThat(isAccepted(createApplicationEndpoint(replica.id(), loadCredentials()))).isTrue();
    } finally {
      PrivateFiles.write(file, validPem);
    }
  }

  @Test
  void mysqlLoadsCertificateOfIntermediateAuthority(@TempDir Path directory) throws Exception {
    String authorityExtension = "basicConstraints=critical,CA:TRUE";
    Path root = OpenSsl.createCertificate(directory, "root", null, 365, authorityExtension);
    Path intermediate =
        OpenSsl.createCertificate(directory, "intermediate", root, 2, authorityExtension);
    NodeSpec node = cluster.getConfig().getNode("s0-c");
    Path leaf =
        OpenSsl.createCertificate(
            directory,
            node.id(),
            intermediate,
            365,
            "subjectAltName=DNS:s0-c.node.tidemark.internal,IP:127.0.0.1,DNS:"
                + node.generation()
                + ".generation.tidemark.internal");
    Long mysqlPid = cluster.getStatus(node.id()).mysqlPid();
    CertificateFiles files =
        CertificateFiles.of(cluster.getConfig().credentialsDirectory(), node.id());

    PrivateFiles.write(
        files.authorityFile(), Files.readString(files.authorityFile()) + Files.readString(root));
    PrivateFiles.write(
        files.identityFile(),
        Files.readString(leaf)
            + Files.readString(intermediate)
            + Files.readString(OpenSsl.getKeyFile(leaf)));

    cluster.waitUntil(
        "MySQL presents a chain to the new root",
        () ->
            OpenSsl.runCommand(
                        "s_client",
                        "-starttls",
                        "mysql",
                        "-verify_return_error",
                        "-CAfile",
                        root,
                        "-connect",
                        node.getMysqlAddress())
                    .exitStatus()
                == 0);
    assertThat(cluster.getStatus(node.id()).mysqlPid()).isEqualTo(mysqlPid);
    assertThat(cluster.readMetric(node.id(), "tidemark_certificate_expiry_timestamp_seconds"))
        .as("the expiry of the intermediate authority")
        .isLessThanOrEqualTo(Instant.now().plus(Duration.ofDays(2)).getEpochSecond());
  }

  @Test
  void serviceKeysFailRetryablyWithoutALeader() throws Exception {
    String key =
        cluster
            .runCommand("keys", "create", "search", "--table=*")
            .assertSuccess()
            .stdout()
            .strip();
    int httpPort = TestPorts.reservePort();
    Process gateway =
        ChildProcesses.start(
            Gateways.createProcessBuilder(
                cluster,
                "127.0.0.1:" + TestPorts.reservePort(),
                Path.of("target/leaderless-gateway.log"),
                "--http-port=" + httpPort));
    List<NodeStatus> replicas = cluster.getReplicas(0);
    String gatewayUrl = "http://127.0.0.1:" + httpPort;
    List<String> urls =
        List.of(replicas.get(0).httpUrl() + "/v1/status", gatewayUrl + "/v1/gateway");
    try {
      waitForHttpStatus(urls, key, 200);
      String primaryId = cluster.waitForPrimary(0).id();
      cluster.killNode(replicas.get(1).id());
      cluster.killNode(primaryId);

      waitForHttpStatus(urls, key, 503);
      List<String> metricsUrls =
          List.of(replicas.get(0).httpUrl() + "/metrics", gatewayUrl + "/metrics");
      waitForHttpStatus(metricsUrls, key, 200);
      waitForHttpStatus(metricsUrls, cluster.getClientConfig().apiKey(), 200);
      waitForHttpStatus(urls, cluster.getClientConfig().apiKey(), 200);

      cluster.start();
      waitForHttpStatus(urls, key, 200);
      cluster.runCommand("keys", "revoke", "search").assertSuccess();
      waitForHttpStatus(urls, key, 401);
      waitForHttpStatus(metricsUrls, key, 401);
    } finally {
      gateway.destroyForcibly();
    }
  }

  private static void waitForHttpStatus(List<String> urls, String key, int expectedStatus) {
    for (String url : urls) {
      HttpRequest.Builder request =
          HttpRequest.newBuilder(URI.create(url)).header("Authorization", "Bearer " + key);
      Awaitility.await(url)
          .atMost(TestCluster.TIMEOUT)
          .ignoreExceptionsInstanceOf(IOException.class)
          .until(() -> cluster.sendHttpRequest(request).statusCode() == expectedStatus);
    }
  }

  /** Fails at the first refused login of a client that follows {@code client.json}. */
  private static @Nullable Void logInUntil(AtomicBoolean isDone) throws Exception {
    JdbcOptions options =
        JdbcOptions.DEFAULTS.withClientOptions(
            ClientOptions.DEFAULTS.withRequestTimeout(TestCluster.TIMEOUT));
    try (JdbcClient client =
        JdbcClient.connect(ClientConfigFile.load(cluster.getClientConfigFile()), options)) {
      do {
        Thread.sleep(20);
        client.getPrimaryDataSource(0).getConnection().close();
      } while (!isDone.get());
    }
    return null;
  }

  private static void assertAcceptedByAllNodes(Credentials credentials, boolean expected)
      throws SQLException {
    for (NodeSpec node : cluster.getConfig().getNodes()) {
      assertThat(
              List.of(
                  createApplicationEndpoint(node.id(), credentials),
                  new MysqlEndpoint(
                      node.host(),
                      node.ports().mysql(),
                      MysqlAccounts.NODE_USER,
                      credentials.nodePassword(),
                      true),
                  new MysqlEndpoint(
                      node.host(),
                      node.ports().mysql(),
                      MysqlAccounts.CLONE_USER,
                      credentials.nodePassword(),
                      true)))
          // Each server needs only the password of its own node for the node account.
          .filteredOn(endpoint -> !expected || !endpoint.user().equals(MysqlAccounts.NODE_USER))
          .allSatisfy(endpoint -> assertThat(isAccepted(endpoint)).isEqualTo(expected));
    }
  }

  private static boolean isAccepted(MysqlEndpoint endpoint) throws SQLException {
    try {
      endpoint.openConnection().close();
      return true;
    } catch (SQLException e) {
      if (e.getErrorCode() != ER_ACCESS_DENIED) {
        throw e;
      }
      return false;
    }
  }

  private static MysqlEndpoint createApplicationEndpoint(String nodeId, Credentials credentials) {
    NodeSpec node = cluster.getConfig().getNode(nodeId);
    return new MysqlEndpoint(
        node.host(),
        node.ports().mysql(),
        credentials.applicationUser(),
        credentials.applicationPassword(),
        true);
  }

  private static Credentials loadCredentials() {
    return Credentials.load(cluster.getConfig().credentialsDirectory());
  }
}

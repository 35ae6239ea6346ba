package io.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.client.ClientConfig;
import io.tidemark.server.config.ClusterConfig;
import io.tidemark.server.config.Credentials;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.server.config.NodeSpec;
import io.tidemark.server.security.CertificateFiles;
import io.tidemark.server.security.NodeTls;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Arrays;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class MainTest {
  private final StringWriter stdout = new StringWriter();
  private final StringWriter stderr = new StringWriter();
  @TempDir private Path directory;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      cluster                                        | 2 | Missing required subcommand
      cluster start                                  | 2 | --data-dir
      cluster start --data-dir DIR --shards 0        | 2 | --shards must be between 1 and 256
      cluster start --data-dir DIR --base-port 65530 | 2 | --base-port must be between 1 and 65516
      cluster start --data-dir DIR --timeout 5       | 2 | expected a duration
      tail --table orders                            | 2 | database.table
      tail --from yesterday                          | 2 | --from
      tail --from earliest --from latest             | 2 | more than one value
      sql --shrad=1                                  | 2 | Unknown option
      swichover                                      | 2 | switchover
      cluster status --data-dir DIR                  | 1 | has no cluster.yaml
      status --client-config DIR/client.json         | 1 | is not a file
      cluster init --hosts DIR/none --output-dir DIR | 1 | no such file
      """)
  void reportsErrorOnStderr(String arguments, int expectedStatus, String expectedMessage) {
    assertThat(runCommand(arguments)).isEqualTo(expectedStatus);
    assertThat(stderr.toString()).contains(expectedMessage).doesNotContain("\tat ");
    assertThat(stdout.toString()).isEmpty();
    assertThat(directory).isEmptyDirectory();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "a.example b.example c.example\n",
        "\ufeff# shard 0\r\n\r\n\"a.example\";\"b.example\";\"c.example\";\r\n;;;\r\n",
        "a.example, b.example,\tc.example # first shard",
        "a.example\nb.example\nc.example\n"
      })
  void initializesClusterFromHostList(String hosts) throws IOException {
    assertThat(initializeCluster(hosts)).isZero();

    assertThat(ClientConfig.load(directory.resolve("out/client.json")).getNodes(0))
        .extracting(ClientConfig.Node::httpUrl)
        .containsExactly(
            "https://a.example:7101", "https://b.example:7101", "https://c.example:7101");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      a b c/d e        | hosts:2: expected 3 host(s) on each line
      a b c:3306       | hosts:1: expected a host name or an IP address without a port
      a b 127.0.0.256  | hosts:1: expected a host name
      A,B,C/a.x,b.x,c.x | hosts: [A, B, C] looks like a header
      one two three/db1 db2 db3 | looks like a header
      Primary Replica1 Replica2/db1 db2 db3 | looks like a header
      a@x b@y c@X      | hosts: nodes s0-a and s0-c are both in zone 'x'
      a@x b@y c        | hosts: only one of the nodes s0-a and s0-c has a zone
      a@x b@y c@       | hosts:1: expected HOST or HOST@ZONE, found 'c@'
      a@x b@y c@z:1    | hosts:1: zone 'z:1' must be
      host/a/b/c       | expected three hosts per shard and no header, found 4
      """)
  void rejectsInvalidHostList(String lines, String expectedMessage) throws IOException {
    assertThat(initializeCluster(lines.replace('/', '\n'))).isEqualTo(1);
    assertThat(stderr.toString()).contains(expectedMessage);
    assertThat(directory.resolve("out")).doesNotExist();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "primary replica1 replica2",
        "node0 node1 node2\nnode3 node4 node5",
        "node7 node8 node9\nnode10 node11 node12"
      })
  void acceptsHostsThatResembleColumnTitles(String hosts) throws IOException {
    assertThat(initializeCluster(hosts)).isZero();
  }

  @Test
  void writesTheZonesOfTheHostList() throws IOException {
    assertThat(initializeCluster("a.example@eu-1a b.example@eu-1b c.example@010")).isZero();

    assertThat(ClusterConfig.load(directory.resolve("out/cluster.yaml")).getNodes())
        .extracting(NodeSpec::zone)
        .containsExactly("eu-1a", "eu-1b", "010");
    assertThat(ClientConfig.load(directory.resolve("out/client.json")).getNodes(0))
        .extracting(ClientConfig.Node::zone)
        .containsExactly("eu-1a", "eu-1b", "010");
  }

  @Test
  void namesFileWithUndecodableByte() throws IOException {
    Path file = Files.write(directory.resolve("hosts"), new byte[] {'#', (byte) 0xe9, '\n'});

    assertThat(
            runCommand(
                "cluster init --hosts " + file + " --output-dir " + directory.resolve("out")))
        .isEqualTo(1);
    assertThat(stderr.toString()).contains(file + ": contains an undecodable byte");
  }

  @Test
  void assignsDistinctPortsToLoopbackAddresses() throws IOException {
    assertThat(initializeCluster("localhost 127.0.0.2 127.0.0.3")).isZero();

    assertThat(ClientConfig.load(directory.resolve("out/client.json")).getNodes(0))
        .extracting(ClientConfig.Node::mysqlAddress)
        .containsExactly("localhost:3306", "127.0.0.2:3316", "127.0.0.3:3326");
  }

  @Test
  void acceptsSqlThatStartsWithAComment() {
    String[] arguments = {"sql", "-- schema\nDO 1"};

    var result = Main.createCommandLine(arguments).parseArgs(arguments);

    assertThat(result.subcommand().matchedPositionalValue(0, "")).isEqualTo(arguments[1]);
  }

  @Test
  void writesBundleWithOnlyTheNodesOwnKey() throws IOException {
    initializeCluster("a.example b.example c.example");
    Path bundle = directory.resolve("out/bundles/s0-b");

    try (Stream<Path> files = Files.walk(bundle)) {
      assertThat(files.filter(Files::isRegularFile).map(file -> bundle.relativize(file).toString()))
          .containsExactlyInAnyOrder(
              "cluster.yaml",
              "credentials/secrets.yaml",
              "credentials/ca.pem",
              "credentials/nodes/s0-b.pem");
    }
    NodeConfig config = NodeConfig.load(bundle.resolve("cluster.yaml"), "s0-b");
    assertThat(NodeTls.load(CertificateFiles.of(config)).getExpiryTime()).isAfter(Instant.now());
  }

  @Test
  void neverOverwritesCredentials() throws IOException {
    initializeCluster("a.example b.example c.example");
    Credentials expected = Credentials.load(directory.resolve("out/credentials"));

    assertThat(initializeCluster("a.example b.example c.example")).isEqualTo(1);
    assertThat(Credentials.load(directory.resolve("out/credentials"))).isEqualTo(expected);
  }

  @Test
  void keepsAuthorityThatIsStillInUse() throws IOException {
    initializeCluster("a.example b.example c.example");
    assertThat(runCommand("certificates add-authority --client-config DIR/out/client.json"))
        .isZero();

    assertThat(
            runCommand("certificates remove-old-authorities --client-config DIR/out/client.json"))
        .isEqualTo(1);
    assertThat(stderr.toString()).contains("run 'certificates renew' first");
  }

  private int initializeCluster(String hosts) throws IOException {
    Files.writeString(directory.resolve("hosts"), hosts);
    return runCommand("cluster init --hosts DIR/hosts --output-dir DIR/out");
  }

  private int runCommand(String arguments) {
    return Main.createCommandLine()
        .setOut(new PrintWriter(stdout))
        .setErr(new PrintWriter(stderr))
        .execute(
            Arrays.stream(arguments.split(" "))
                .map(argument -> argument.replace("DIR", directory.toString()))
                .toArray(String[]::new));
  }
}

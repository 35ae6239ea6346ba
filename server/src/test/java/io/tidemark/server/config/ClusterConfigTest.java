package io.tidemark.server.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClusterConfigTest {
  private static final String VALID_TEXT =
      """
      version: 1
      credentials_directory: credentials
      marker_directory: /dev/shm/tidemark-test
      mysql_options:
        innodb_adaptive_hash_index: OFF
        thread_cache_size: 010
      shards:
        - shard: 0
          seed: s0-a
          nodes:
            - {id: s0-a, host: 127.0.0.1, data_directory: data/a}
            - {id: s0-b, host: db-b.example, data_directory: /data/b}
            - id: s0-c
              host: "::1"
              data_directory: /data/c
              ports: {mysql: 3307}
              raft_addresses: {s0-a: "127.0.0.1:9000"}
      """;

  @TempDir private Path directory;

  @Test
  void resolvesPathsAndDefaults() throws IOException {
    ClusterConfig config = loadText(VALID_TEXT);

    assertThat(config.credentialsDirectory()).isEqualTo(directory.resolve("credentials"));
    assertThat(config.getNode("s0-a").dataDirectory()).isEqualTo(directory.resolve("data/a"));
    assertThat(config.getNodes())
        .extracting(NodeSpec::getHttpUrl)
        .containsExactly("http://127.0.0.1:7101", "https://db-b.example:7101", "http://[::1]:7101");
    assertThat(config.getNode("s0-b").bindHost()).isEqualTo("0.0.0.0");
    assertThat(config.getNode("s0-c").getMysqlAddress()).hasToString("[::1]:3307");
  }

  @Test
  void overridesRaftAddressForOneNodeOnly() throws IOException {
    ClusterConfig config = loadText(VALID_TEXT);
    NodeSpec peer = config.getNode("s0-a");

    assertThat(config.getNode("s0-c").getRaftAddressOf(peer)).hasToString("127.0.0.1:9000");
    assertThat(config.getNode("s0-b").getRaftAddressOf(peer)).hasToString("127.0.0.1:7103");
  }

  @Test
  void savesNodesAndOptionTextUnchanged() throws IOException {
    ClusterConfig original = loadText(VALID_TEXT).mapNodes(NodeSpec::withNextGeneration);
    original.save(getFile());
    ClusterConfig reloaded = ClusterConfig.load(getFile());

    assertThat(reloaded.shards()).isEqualTo(original.shards());
    assertThat(
            new NodeConfig(getFile(), reloaded, reloaded.getNode("s0-a"), Credentials.generate())
                .getMysqlOptions())
        .isEqualTo(Map.of("innodb_adaptive_hash_index", "OFF", "thread_cache_size", "010"));
  }

  @Test
  void readsByteOrderMarkAndCrlf() throws IOException {
    List<ShardSpec> expected = loadText(VALID_TEXT).shards();

    assertThat(loadText("\ufeff" + VALID_TEXT.replace("\n", "\r\n")).shards()).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      version: 1        | version: 2       | :1: version: this release reads only version 1
      marker_directory  | marker_dir       | :3: marker_dir: unknown key
      thread_cache_size | binlog-format    | :6: mysql_options.binlog-format: MySQL option
      thread_cache_size | innodb_adaptive_hash_index | :6: mysql_options.innodb_adaptive_hash_index: duplicate key
      shard: 0          | shard: 1         | :8: shards[0].shard: expected 0
      seed: s0-a        | seed: s9-z       | :8: shards[0]: seed 's9-z' is not a node
      id: s0-b          | id: s0-a         | :12: shards[0].nodes[1].id: duplicate node id
      id: s0-b          | id: ../b         | :12: shards[0].nodes[1].id: node id '../b'
      db-b.example      | db-b:3306        | :12: shards[0].nodes[1].host: expected a host name
      db-b.example      | 127.0.0.1        | :12: shards[0].nodes[1].ports: port 3306 on 127.0.0.1 is already used by node s0-a
      /data/c           | ``               | :15: shards[0].nodes[2].data_directory: a value is required
      /data/c           | ~/data           | :15: shards[0].nodes[2].data_directory: expected an absolute path
      /data/c           | /dev/shm         | :15: shards[0].nodes[2].data_directory: must not contain
      mysql: 3307       | mysql: 70000     | :16: shards[0].nodes[2].ports.mysql: must be positive and at most 65535, but is 70000
      mysql: 3307       | mysql: abc       | :16: shards[0].nodes[2].ports.mysql: 'abc' is not a valid number
      127.0.0.1:9000    | 127.0.0.1        | :17: shards[0].nodes[2].raft_addresses.s0-a: expected HOST:PORT
      seed: s0-a        | seed: s0-a: x    | :9: invalid YAML
      """)
  void reportsKeyAndLine(String original, String replacement, String expectedMessage) {
    assertThatThrownBy(() -> loadText(VALID_TEXT.replace(original, replacement)))
        .isInstanceOf(ConfigException.class)
        .hasMessageStartingWith(getFile() + expectedMessage);
  }

  @Test
  void rejectsRandomDamageOnlyWithConfigException() throws IOException {
    Random random = new Random(1);
    String alphabet = " \t\n:-{}[]&*!|>'\"%@#,?~0a\0";
    int rejectedCount = 0;
    for (int iteration = 0; iteration < 2000; iteration++) {
      StringBuilder text = new StringBuilder(VALID_TEXT);
      for (int editCount = 1 + random.nextInt(3); editCount > 0; editCount--) {
        text.setCharAt(
            random.nextInt(text.length()), alphabet.charAt(random.nextInt(alphabet.length())));
      }
      try {
        assertThat(loadText(text.toString()).getNodes()).hasSize(3);
      } catch (ConfigException e) {
        assertThat(e).hasMessageStartingWith(getFile().toString());
        rejectedCount++;
      }
    }
    assertThat(rejectedCount).isGreaterThan(1000);
  }

  @Test
  void keepsSecretsPrivate() throws IOException {
    Credentials credentials = Credentials.generate();
    credentials.save(directory);
    Path file = directory.resolve(Credentials.FILE_NAME);

    assertThat(Credentials.load(directory)).isEqualTo(credentials);
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
        .isEqualTo("rw-------");
    assertThat(credentials.toString())
        .doesNotContain(credentials.apiKey(), credentials.nodePassword());

    Files.writeString(file, Files.readString(file).replace("api_key: ", "api_key: ]"));
    assertThatThrownBy(() -> Credentials.load(directory))
        .hasMessageContaining(":5: invalid YAML")
        .hasMessageNotContaining(credentials.apiKey())
        .hasNoCause();
  }

  private Path getFile() {
    return directory.resolve(ClusterConfig.FILE_NAME);
  }

  private ClusterConfig loadText(String text) throws IOException {
    return ClusterConfig.load(Files.writeString(getFile(), text));
  }
}

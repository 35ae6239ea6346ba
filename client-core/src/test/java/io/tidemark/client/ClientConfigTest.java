package io.tidemark.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClientConfigTest {
  private static final String VALID_JSON =
      """
      {"api_key": "secretkey", "mysql": {"user": "app", "password": "secretpassword"},
       "shards": [{"shard": 0, "nodes": [{"id": "s0-a", "address": "[::1]:7102",
         "http_url": "http://127.0.0.1:7101", "mysql_address": "127.0.0.1:7100"}]}]}
      """;

  @TempDir Path directory;

  @Test
  void roundTripsAndHidesSecrets() throws IOException {
    ClientConfig config = loadConfig("\uFEFF" + VALID_JSON.replace("\n", "\r\n"));
    assertThat(loadConfig(config.toJson())).isEqualTo(config);
    assertThat(config.getNodes(0).get(0).address()).isEqualTo("[::1]:7102");
    assertThat(config + " " + config.mysql()).doesNotContain("secret");
  }

  @Test
  void readsEveryFieldAndIgnoresUnknownOnes() throws IOException {
    ClientConfig base = loadConfig(VALID_JSON);
    var gateways =
        List.of(new ClientConfig.Gateway("a:1", true), new ClientConfig.Gateway("b:2", false));
    var config = new ClientConfig("key", "admin", base.mysql(), "pem", base.shards(), gateways);

    assertThat(loadConfig(config.toJson().replace("{", "{\"new\": [{\"id\": 1}], ")))
        .isEqualTo(config);
  }

  @ParameterizedTest
  @CsvSource({
    "gateway, gateways",
    "Gateways, gateways",
    "gatewyas, gateways",
    "getaways, gateways",
    "caCertificate, ca_certificate"
  })
  void rejectsMisspelledField(String name, String expectedName) {
    assertThatThrownBy(() -> loadConfig("{\"" + name + "\": [], " + VALID_JSON.substring(1)))
        .hasMessageStartingWith(directory.toString())
        .hasMessageEndingWith(":1: unknown field '%s'; did you mean '%s'?", name, expectedName);
  }

  @ParameterizedTest
  @CsvSource({"0.0, 1, true", "\"0\", \"True\", true", "0e0, 0, false"})
  void acceptsOtherSpellingsOfNumbersAndBooleans(String shard, String tls, boolean expectedTls)
      throws IOException {
    String gateways = "\"gateways\": [{\"address\": \"a:1\", \"tls\": " + tls + "}], ";
    String json = VALID_JSON.replace(": 0,", ": " + shard + ",");

    assertThat(loadConfig(json.replace("\"shards\"", gateways + "\"shards\"")).gateways())
        .containsExactly(new ClientConfig.Gateway("a:1", expectedTls));
  }

  @ParameterizedTest
  @CsvSource({
    "\"shard\": 0, \"shard\": 0.5, field 'shards.shard' has a value of the wrong type",
    "}]}]}, }]}]} {}, invalid JSON",
    "}]}]}, }], invalid JSON",
    "}]}]}, '}]}, null]}', field 'shards[]' is missing",
    "}]}]}, '}, 7]}]}', field 'shards.nodes' has a value of the wrong type",
    "\"app\", {}, field 'mysql.user' has a value of the wrong type",
    "api_key, apikey, did you mean 'api_key'?",
    "api_key, other, field 'api_key' is missing",
    "\"secretkey\", secretkey, client.json:1: invalid JSON",
    "\"shard\": 0, \"shard\": 1, expected 0",
    "\"mysql\":, '\"api_key\": \"secret2\", \"mysql\":', a repeated field",
    "\"shard\": 0, \"shard\": \"secret\", field 'shards.shard' has a value of the wrong type",
    "nodes, node, did you mean 'nodes'?",
    "nodes, other, field 'nodes' is missing",
    ":7100, :7100/?user=root, is not host:port",
    "http://, ftp://, is not an HTTP(S) URL"
  })
  void namesTheInvalidFieldWithoutQuotingSecrets(String text, String replacement, String expected) {
    assertThatThrownBy(() -> loadConfig(VALID_JSON.replace(text, replacement)))
        .isInstanceOf(IOException.class)
        .hasMessageContaining(expected)
        .hasMessageNotContaining("secret")
        .hasNoCause();
  }

  private ClientConfig loadConfig(String json) throws IOException {
    return ClientConfig.load(Files.writeString(directory.resolve("client.json"), json));
  }
}

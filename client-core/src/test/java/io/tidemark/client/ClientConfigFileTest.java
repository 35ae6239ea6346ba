package io.tidemark.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClientConfigFileTest {
  @Test
  void keepsTheLastValidContent(@TempDir Path directory) throws IOException {
    ClientConfig config = createConfig(null);
    Path file = Files.writeString(directory.resolve("client.json"), config.toJson());
    ClientConfigFile configFile = ClientConfigFile.load(file);

    for (String invalidText :
        List.of("", "{\"api_key\":", createConfig("").toJson(), createConfig("MIIB").toJson())) {
      Files.writeString(file, invalidText);
      assertThat(configFile.get()).isEqualTo(config);
      assertThatIOException()
          .isThrownBy(() -> ClientConfigFile.load(file))
          .withMessageStartingWith(file.toString());
    }
    Files.delete(file);
    assertThat(configFile.get()).isEqualTo(config);

    Files.writeString(file, config.withApiKey("changed").toJson());
    assertThat(configFile.get().apiKey()).isEqualTo("changed");
  }

  private static ClientConfig createConfig(@Nullable String caCertificate) {
    var node =
        new ClientConfig.Node("a", "127.0.0.1:7102", "https://127.0.0.1:7101", "127.0.0.1:3306");
    var shard = new ClientConfig.Shard(0, List.of(node));
    return new ClientConfig("key", null, null, caCertificate, List.of(shard), List.of());
  }
}

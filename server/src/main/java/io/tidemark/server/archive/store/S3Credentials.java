package io.tidemark.server.archive.store;

import com.github.davidmoten.aws.lw.client.Credentials;
import io.tidemark.server.config.ConfigException;
import io.tidemark.server.config.ConfigValue;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Reads S3's key from a file in {@code directory}, or else from {@code environment}. It has no
 * other source, and makes no network request. Thread-safe.
 */
record S3Credentials(Path directory, Map<String, String> environment) {
  static final String FILE_NAME = "s3.yaml";

  /** Reads the file at each call, so that another program can renew a temporary key. */
  Credentials readKey() throws IOException {
    Path file = directory.resolve(FILE_NAME);
    if (Files.exists(file)) {
      try {
        ConfigValue root = ConfigValue.load(file);
        root.checkKeys(List.of("access_key_id", "secret_access_key", "session_token"));
        ConfigValue token = root.get("session_token");
        return createKey(
            root.get("access_key_id").asString(),
            root.get("secret_access_key").asString(),
            token.isPresent() ? token.asString() : null);
      } catch (ConfigException e) {
        throw new IOException(e.getMessage(), e);
      }
    }
    String keyId = environment.get("AWS_ACCESS_KEY_ID");
    String secret = environment.get("AWS_SECRET_ACCESS_KEY");
    if (keyId == null || secret == null) {
      throw new IOException(
          "S3 needs a key: write access_key_id and secret_access_key to %s, or set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY"
              .formatted(file));
    }
    return createKey(keyId, secret, environment.get("AWS_SESSION_TOKEN"));
  }

  private static Credentials createKey(String keyId, String secret, @Nullable String token) {
    return token == null ? Credentials.of(keyId, secret) : Credentials.of(keyId, secret, token);
  }

  @Override
  public String toString() {
    return "S3Credentials[directory=" + directory + "]";
  }
}

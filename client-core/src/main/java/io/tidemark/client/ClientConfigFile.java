package io.tidemark.client;

import io.tidemark.client.internal.transport.TrustStores;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Supplies the latest valid content of a {@code client.json} file. Thread-safe. */
public final class ClientConfigFile implements Supplier<ClientConfig> {
  private static final Logger LOGGER = LoggerFactory.getLogger(ClientConfigFile.class);

  private final Path file;
  private final boolean isRegularFile;
  private ClientConfig config;
  private @Nullable String lastProblem;

  private ClientConfigFile(Path file) throws IOException {
    this.file = file;
    this.isRegularFile = Files.isRegularFile(file);
    this.config = loadValidConfig(file);
  }

  /**
   * Reads {@code file} for the first time.
   *
   * @throws IOException if it is unreadable or invalid
   */
  public static ClientConfigFile load(Path file) throws IOException {
    return new ClientConfigFile(file);
  }

  /** Reads the file again. If that fails, logs a warning and returns the previous content. */
  @Override
  public synchronized ClientConfig get() {
    if (!isRegularFile) {
      return config; // A pipe can be read only once.
    }
    try {
      ClientConfig newConfig = loadValidConfig(file);
      if (!Objects.equals(newConfig.caCertificate(), config.caCertificate())) {
        LOGGER.info("Loaded a changed ca_certificate from {}", file);
      }
      config = newConfig;
      lastProblem = null;
    } catch (IOException e) {
      if (!e.toString().equals(lastProblem)) {
        lastProblem = e.toString();
        LOGGER.warn("Keeping the previous client configuration: {}", lastProblem);
      }
    }
    return config;
  }

  /**
   * Reads {@code file} once, and checks its {@code ca_certificate} if any address uses TLS.
   *
   * @throws IOException if it is unreadable or invalid
   */
  public static ClientConfig loadValidConfig(Path file) throws IOException {
    ClientConfig config = ClientConfig.load(file);
    try {
      if (config.usesTls() || config.hasTlsGateway()) {
        TrustStores.createTrustStore(config.caCertificate());
      }
      return config;
    } catch (IllegalArgumentException e) {
      throw new IOException(file + ": " + e.getMessage(), e);
    }
  }
}

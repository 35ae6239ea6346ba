package io.tidemark.client.internal.jdbc;

import io.tidemark.client.internal.transport.TrustStores;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.util.Collections;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A temporary file of the trusted authorities, which Connector/J reads only from a URL. The path
 * stays the same, because an open connection reads it again to cancel a statement. Thread-safe.
 */
final class TrustStoreFile implements AutoCloseable {
  /** The format requires a password, but the store holds only public certificates. */
  private static final String PASSWORD = "tidemark";

  /**
   * Connector/J loads the file for each connection, and all writers reconnect after a failover. The
   * key derivations of PKCS12 take 4 to 8 ms of CPU each time, and JKS has none.
   */
  private static final String TYPE = "JKS";

  private @Nullable Path file;
  private @Nullable String storedAuthorities;
  private boolean isClosed;

  /** Stores {@code caCertificate}, and returns the driver properties to trust it. */
  synchronized Map<String, String> storeAuthorities(@Nullable String caCertificate)
      throws IOException, GeneralSecurityException {
    if (caCertificate == null) {
      return Map.of();
    }
    if (isClosed) {
      throw new IOException("the client is closed");
    }
    // Operating systems delete old temporary files.
    if (file == null || !caCertificate.equals(storedAuthorities) || Files.notExists(file)) {
      file = writeFile(Objects.requireNonNull(TrustStores.createTrustStore(caCertificate)));
      storedAuthorities = caCertificate;
    }
    return Map.of(
        "trustCertificateKeyStoreUrl", file.toUri().toString(),
        "trustCertificateKeyStoreType", TYPE,
        "trustCertificateKeyStorePassword", PASSWORD);
  }

  @Override
  public synchronized void close() throws IOException {
    isClosed = true;
    if (file != null) {
      Files.deleteIfExists(file);
    }
  }

  private Path writeFile(KeyStore authorities) throws IOException, GeneralSecurityException {
    KeyStore trustStore = KeyStore.getInstance(TYPE);
    trustStore.load(null, null);
    for (String alias : Collections.list(authorities.aliases())) {
      trustStore.setCertificateEntry(alias, authorities.getCertificate(alias));
    }
    Path newFile = Files.createTempFile("tidemark-trust-store", null);
    try {
      try (OutputStream output = Files.newOutputStream(newFile)) {
        trustStore.store(output, PASSWORD.toCharArray());
      }
      return file == null ? newFile : Files.move(newFile, file, StandardCopyOption.ATOMIC_MOVE);
    } catch (IOException e) {
      Files.deleteIfExists(newFile);
      throw e;
    }
  }
}

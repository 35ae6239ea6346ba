package io.tidemark.client;

import io.tidemark.client.internal.transport.TrustStores;
import java.security.GeneralSecurityException;
import javax.net.ssl.SSLContext;

/** Creates TLS contexts that trust a cluster's certificate authority. Thread-safe. */
public final class ClientTls {
  private ClientTls() {}

  /** Returns a context for HTTPS requests to the nodes of {@code config}. */
  public static SSLContext createSslContext(ClientConfig config) {
    try {
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(
          null, TrustStores.createTrustManagers(config.caCertificate()).getTrustManagers(), null);
      return context;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("cannot create a TLS context", e);
    }
  }
}

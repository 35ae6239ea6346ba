package io.tidemark.client.internal.transport;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import javax.net.ssl.SSLException;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;

/** Creates trust stores and TLS contexts from a PEM certificate authority. Thread-safe. */
public final class TrustStores {
  private TrustStores() {}

  /** Uses BoringSSL if netty-tcnative is on the class path, and the JDK otherwise. */
  static SslContext createNettyContext(@Nullable String caCertificate) {
    try {
      return SslContextBuilder.forClient()
          .trustManager(createTrustManagers(caCertificate))
          .endpointIdentificationAlgorithm("HTTPS")
          .build();
    } catch (SSLException | GeneralSecurityException e) {
      throw new IllegalStateException("cannot create a TLS context", e);
    }
  }

  /** Returns the PEM certificates of {@code caCertificate}, or null for the JVM's trust store. */
  public static @Nullable KeyStore createTrustStore(@Nullable String caCertificate) {
    if (caCertificate == null) {
      return null;
    }
    try {
      KeyStore trustStore = KeyStore.getInstance(KeyStore.getDefaultType());
      trustStore.load(null, null);
      var pem = new ByteArrayInputStream(caCertificate.getBytes(UTF_8));
      for (Certificate certificate :
          CertificateFactory.getInstance("X.509").generateCertificates(pem)) {
        trustStore.setCertificateEntry("ca-" + trustStore.size(), certificate);
      }
      if (trustStore.size() == 0) {
        throw new CertificateException("the text is empty");
      }
      return trustStore;
    } catch (GeneralSecurityException | IOException e) {
      throw new IllegalArgumentException("ca_certificate is not a valid PEM certificate", e);
    }
  }

  public static TrustManagerFactory createTrustManagers(@Nullable String caCertificate)
      throws GeneralSecurityException {
    var factory = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
    factory.init(createTrustStore(caCertificate));
    return factory;
  }
}

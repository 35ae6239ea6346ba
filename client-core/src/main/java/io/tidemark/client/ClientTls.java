package io.tidemark.client;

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
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;

/** Creates TLS contexts that trust a cluster's certificate authority. Thread-safe. */
public final class ClientTls {
  private ClientTls() {}

  /** Returns a context for HTTPS requests to the nodes of {@code config}. */
  public static SSLContext createSslContext(ClientConfig config) {
    try {
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(null, createTrustManagers(config).getTrustManagers(), null);
      return context;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("cannot create a TLS context", e);
    }
  }

  /** Uses BoringSSL if netty-tcnative is on the class path, and the JDK otherwise. */
  static SslContext createNettyContext(ClientConfig config) {
    try {
      return SslContextBuilder.forClient()
          .trustManager(createTrustManagers(config))
          .endpointIdentificationAlgorithm("HTTPS")
          .build();
    } catch (SSLException | GeneralSecurityException e) {
      throw new IllegalStateException("cannot create a TLS context", e);
    }
  }

  /** Returns the configured certificates, or null for the JVM's trust store. */
  static @Nullable KeyStore createTrustStore(ClientConfig config) {
    if (config.caCertificate() == null) {
      return null;
    }
    try {
      KeyStore trustStore = KeyStore.getInstance(KeyStore.getDefaultType());
      trustStore.load(null, null);
      var pem = new ByteArrayInputStream(config.caCertificate().getBytes(UTF_8));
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

  private static TrustManagerFactory createTrustManagers(ClientConfig config)
      throws GeneralSecurityException {
    var factory = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
    factory.init(createTrustStore(config));
    return factory;
  }
}

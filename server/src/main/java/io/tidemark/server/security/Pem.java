package io.tidemark.server.security;

import java.io.IOException;
import java.io.StringReader;
import java.io.StringWriter;
import java.security.PrivateKey;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.List;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;

/** Converts certificates and PKCS #8 keys to and from PEM text. Thread-safe. */
final class Pem {
  private Pem() {}

  static String format(List<?> certificatesAndKeys) throws IOException {
    StringWriter text = new StringWriter();
    try (JcaPEMWriter writer = new JcaPEMWriter(text)) {
      for (Object item : certificatesAndKeys) {
        writer.writeObject(
            item instanceof PrivateKey key ? new JcaPKCS8Generator(key, null) : item);
      }
    }
    return text.toString();
  }

  /** Returns the certificates in {@code text}, of which there must be at least one. */
  static List<X509Certificate> parseCertificates(String text) throws IOException {
    List<X509Certificate> certificates = new ArrayList<>();
    for (X509CertificateHolder holder : parse(text, X509CertificateHolder.class, "CERTIFICATE")) {
      try {
        certificates.add(new JcaX509CertificateConverter().getCertificate(holder));
      } catch (CertificateException e) {
        throw new IOException("invalid certificate: " + e.getMessage(), e);
      }
    }
    return certificates;
  }

  static PrivateKey parsePrivateKey(String text) throws IOException {
    return new JcaPEMKeyConverter()
        .getPrivateKey(parse(text, PrivateKeyInfo.class, "PRIVATE KEY").get(0));
  }

  private static <T> List<T> parse(String text, Class<T> type, String label) throws IOException {
    List<T> items = new ArrayList<>();
    try (PEMParser parser = new PEMParser(new StringReader(text))) {
      for (Object item = parser.readObject(); item != null; item = parser.readObject()) {
        if (type.isInstance(item)) {
          items.add(type.cast(item));
        }
      }
    }
    if (items.isEmpty()) {
      throw new IOException("the PEM file has no " + label + " block");
    }
    return items;
  }
}

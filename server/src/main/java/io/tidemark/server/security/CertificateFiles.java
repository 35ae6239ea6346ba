package io.tidemark.server.security;

import io.tidemark.server.config.Credentials;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.server.config.TextFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The PEM files of one node, in a format that MySQL also reads. Immutable.
 *
 * @param authorityFile the certificates of the trusted authorities ({@code ssl_ca})
 * @param identityFile the node's certificate and private key ({@code ssl_cert} and {@code
 *     ssl_key}); one file, so that a rotation replaces both atomically
 */
public record CertificateFiles(Path authorityFile, Path identityFile) {
  public static CertificateFiles of(NodeConfig config) {
    return of(config.cluster().credentialsDirectory(), config.self().getMachineId());
  }

  public static CertificateFiles of(Path credentialsDirectory, String nodeId) {
    return new CertificateFiles(
        getAuthorityFile(credentialsDirectory),
        credentialsDirectory.resolve("nodes").resolve(nodeId + ".pem"));
  }

  /** Returns the copies that MySQL reads, which have only content that the node has accepted. */
  public static CertificateFiles forMysql(NodeConfig config) {
    Path directory = config.self().dataDirectory();
    return new CertificateFiles(
        directory.resolve("mysql-ca.pem"), directory.resolve("mysql-identity.pem"));
  }

  /** Reads the node's certificate. */
  public X509Certificate readCertificate() throws IOException {
    return Pem.parseCertificates(TextFiles.readText(identityFile)).get(0);
  }

  /** Reads the generation that the node's certificate states. */
  public int readGeneration() throws IOException {
    try {
      return PeerIdentity.of(readCertificate()).generation();
    } catch (GeneralSecurityException e) {
      throw new IOException(identityFile + ": " + e.getMessage(), e);
    }
  }

  /** Reads the host for which the certificate was issued. */
  public String readHost() throws IOException {
    try {
      return PeerIdentity.findHost(readCertificate())
          .orElseThrow(() -> new IOException(identityFile + ": the certificate names no host"));
    } catch (GeneralSecurityException e) {
      throw new IOException(identityFile + ": " + e.getMessage(), e);
    }
  }

  /** Reads when the node's certificate, or one on its path to a trusted authority, expires. */
  public Instant readExpiryTime() throws IOException {
    return computeExpiryTime(
        Pem.parseCertificates(TextFiles.readText(identityFile)),
        Pem.parseCertificates(TextFiles.readText(authorityFile)));
  }

  /**
   * Of several paths from the chain through {@code authorities}, the one that expires last counts.
   */
  static Instant computeExpiryTime(List<X509Certificate> chain, List<X509Certificate> authorities) {
    X509Certificate last = chain.get(chain.size() - 1);
    List<X509Certificate> others =
        authorities.stream().filter(authority -> !authority.equals(last)).toList();
    Optional<Instant> pathExpiryTime =
        others.stream()
            .filter(authority -> isIssuer(authority, last) && !isIssuer(last, last))
            .map(authority -> computeExpiryTime(List.of(authority), others))
            .max(Comparator.naturalOrder());
    return Stream.concat(
            chain.stream().map(certificate -> certificate.getNotAfter().toInstant()),
            pathExpiryTime.stream())
        .min(Comparator.naturalOrder())
        .orElseThrow();
  }

  private static boolean isIssuer(X509Certificate issuer, X509Certificate certificate) {
    try {
      certificate.verify(issuer.getPublicKey());
      return issuer.getSubjectX500Principal().equals(certificate.getIssuerX500Principal());
    } catch (GeneralSecurityException e) {
      return false;
    }
  }

  public static Path getAuthorityFile(Path credentialsDirectory) {
    return credentialsDirectory.resolve(Credentials.AUTHORITY_FILE_NAME);
  }
}

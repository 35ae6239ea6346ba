package io.tidemark.server.security;

import io.tidemark.server.config.Credentials;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.server.config.TextFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.security.cert.X509Certificate;

/**
 * The PEM files of one node, in a format that MySQL also reads. Immutable.
 *
 * @param authorityFile the certificates of the trusted authorities ({@code ssl_ca})
 * @param identityFile the node's certificate and private key ({@code ssl_cert} and {@code
 *     ssl_key}); one file, so that a rotation replaces both atomically
 */
public record CertificateFiles(Path authorityFile, Path identityFile) {
  public static CertificateFiles of(NodeConfig config) {
    return of(config.cluster().credentialsDirectory(), config.self().id());
  }

  public static CertificateFiles of(Path credentialsDirectory, String nodeId) {
    return new CertificateFiles(
        getAuthorityFile(credentialsDirectory),
        credentialsDirectory.resolve("nodes").resolve(nodeId + ".pem"));
  }

  /** Reads the node's certificate. */
  public X509Certificate readCertificate() throws IOException {
    return Pem.parseCertificates(TextFiles.readText(identityFile)).get(0);
  }

  public static Path getAuthorityFile(Path credentialsDirectory) {
    return credentialsDirectory.resolve(Credentials.AUTHORITY_FILE_NAME);
  }
}

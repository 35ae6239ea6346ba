package io.tidemark.server.security;

import io.tidemark.server.config.NodeSpec;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.Collection;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The node id and generation that a node certificate states in its DNS names. Immutable.
 *
 * <p>The names are {@code ID.node.tidemark.internal} and {@code N.generation.tidemark.internal}. A
 * certificate without the second is of the first generation.
 */
record PeerIdentity(String nodeId, int generation) {
  private static final String NODE_SUFFIX = ".node.tidemark.internal";
  private static final String GENERATION_SUFFIX = ".generation.tidemark.internal";

  static PeerIdentity of(X509Certificate certificate) throws CertificateException {
    String nodeId =
        findLabel(certificate, NODE_SUFFIX)
            .orElseThrow(
                () -> new CertificateException("the certificate has no name *" + NODE_SUFFIX));
    try {
      return new PeerIdentity(
          nodeId,
          findLabel(certificate, GENERATION_SUFFIX)
              .map(Integer::valueOf)
              .orElse(NodeSpec.FIRST_GENERATION));
    } catch (NumberFormatException e) {
      throw new CertificateException("the certificate's generation is not a number", e);
    }
  }

  /** Returns what the certificate of {@code node} states. */
  static PeerIdentity ofCertificate(NodeSpec node) {
    return new PeerIdentity(node.getMachineId(), node.getCertificateGeneration());
  }

  static String getNodeName(String nodeId) {
    return nodeId + NODE_SUFFIX;
  }

  String getGenerationName() {
    return generation + GENERATION_SUFFIX;
  }

  /** Returns the first name in {@code certificate} that is not part of an identity. */
  static Optional<String> findHost(X509Certificate certificate) throws CertificateException {
    return listNames(certificate)
        .filter(name -> !name.endsWith(NODE_SUFFIX) && !name.endsWith(GENERATION_SUFFIX))
        .findFirst();
  }

  private static Optional<String> findLabel(X509Certificate certificate, String suffix)
      throws CertificateException {
    return listNames(certificate)
        .filter(name -> name.endsWith(suffix))
        .map(name -> name.substring(0, name.length() - suffix.length()))
        .findFirst();
  }

  private static Stream<String> listNames(X509Certificate certificate) throws CertificateException {
    return Stream.ofNullable(certificate.getSubjectAlternativeNames())
        .flatMap(Collection::stream)
        .map(entry -> entry.get(1))
        .filter(String.class::isInstance)
        .map(String.class::cast);
  }
}

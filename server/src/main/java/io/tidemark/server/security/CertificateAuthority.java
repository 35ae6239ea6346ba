package io.tidemark.server.security;

import io.netty.util.NetUtil;
import io.tidemark.server.config.NodeSpec;
import io.tidemark.server.config.PrivateFiles;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.stream.Stream;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;

/** A cluster's own certificate authority, stored in its credentials directory. Thread-safe. */
public final class CertificateAuthority {
  public static final Duration DEFAULT_NODE_VALIDITY = Duration.ofDays(825);

  private static final Duration AUTHORITY_VALIDITY = Duration.ofDays(20 * 365);
  private static final Duration CLOCK_SKEW_ALLOWANCE = Duration.ofDays(1);
  private static final String KEY_FILE_NAME = "ca-key.pem";
  private static final SecureRandom RANDOM = new SecureRandom();

  private final Path credentialsDirectory;
  private final X509Certificate certificate;
  private final PrivateKey privateKey;

  private CertificateAuthority(
      Path credentialsDirectory, X509Certificate certificate, PrivateKey privateKey) {
    this.credentialsDirectory = credentialsDirectory;
    this.certificate = certificate;
    this.privateKey = privateKey;
  }

  /**
   * Creates the authority that issues certificates from now on, and adds it to the trusted
   * authorities in {@code credentialsDirectory}.
   */
  public static CertificateAuthority create(Path credentialsDirectory) throws IOException {
    KeyPair keyPair = generateKeyPair();
    X500Principal name = new X500Principal("CN=Tidemark CA " + Long.toHexString(RANDOM.nextLong()));
    X509v3CertificateBuilder builder =
        createBuilder(name, name, keyPair.getPublic(), AUTHORITY_VALIDITY)
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
    X509Certificate certificate = signCertificate(builder, keyPair.getPrivate());
    Path authorityFile = CertificateFiles.getAuthorityFile(credentialsDirectory);
    String previousAuthorities = Files.exists(authorityFile) ? Files.readString(authorityFile) : "";
    PrivateFiles.write(authorityFile, Pem.format(List.of(certificate)) + previousAuthorities);
    PrivateFiles.write(
        credentialsDirectory.resolve(KEY_FILE_NAME),
        Pem.format(List.of(certificate, keyPair.getPrivate())));
    return new CertificateAuthority(credentialsDirectory, certificate, keyPair.getPrivate());
  }

  /** Loads the issuing authority of {@code credentialsDirectory}. */
  public static CertificateAuthority load(Path credentialsDirectory) throws IOException {
    String text = Files.readString(credentialsDirectory.resolve(KEY_FILE_NAME));
    return new CertificateAuthority(
        credentialsDirectory, Pem.parseCertificates(text).get(0), Pem.parsePrivateKey(text));
  }

  /** Writes a new key and certificate for a node, valid for {@link #DEFAULT_NODE_VALIDITY}. */
  public CertificateFiles issueCertificate(String nodeId, String host) throws IOException {
    return issueCertificate(
        new PeerIdentity(nodeId, NodeSpec.FIRST_GENERATION), host, DEFAULT_NODE_VALIDITY);
  }

  /**
   * Writes a new key and a certificate that names the node, its generation, its host and loopback.
   */
  public CertificateFiles issueCertificate(NodeSpec node, Duration validity) throws IOException {
    return issueCertificate(new PeerIdentity(node.id(), node.generation()), node.host(), validity);
  }

  private CertificateFiles issueCertificate(PeerIdentity identity, String host, Duration validity)
      throws IOException {
    KeyPair keyPair = generateKeyPair();
    String nodeId = identity.nodeId();
    GeneralName[] names =
        Stream.of(
                PeerIdentity.getNodeName(nodeId),
                identity.getGenerationName(),
                host,
                "localhost",
                "127.0.0.1")
            .distinct()
            .map(CertificateAuthority::toGeneralName)
            .toArray(GeneralName[]::new);
    KeyPurposeId[] purposes = {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth};
    X500Principal subject = new X500Principal("CN=" + nodeId);
    X509v3CertificateBuilder builder =
        createBuilder(certificate.getSubjectX500Principal(), subject, keyPair.getPublic(), validity)
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
            .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
            .addExtension(Extension.subjectAlternativeName, false, new GeneralNames(names));
    CertificateFiles files = CertificateFiles.of(credentialsDirectory, nodeId);
    PrivateFiles.write(
        files.identityFile(),
        Pem.format(List.of(signCertificate(builder, privateKey), keyPair.getPrivate())));
    return files;
  }

  /** Returns whether this authority issued the stored certificate of {@code nodeId}. */
  public boolean isIssuerOf(String nodeId) throws IOException {
    X500Principal issuer =
        CertificateFiles.of(credentialsDirectory, nodeId)
            .readCertificate()
            .getIssuerX500Principal();
    return issuer.equals(certificate.getSubjectX500Principal());
  }

  /** Makes this authority the only trusted one. */
  public void removeOtherAuthorities() throws IOException {
    PrivateFiles.write(
        CertificateFiles.getAuthorityFile(credentialsDirectory), Pem.format(List.of(certificate)));
  }

  private static GeneralName toGeneralName(String host) {
    boolean isLiteral = NetUtil.isValidIpV4Address(host) || NetUtil.isValidIpV6Address(host);
    return new GeneralName(isLiteral ? GeneralName.iPAddress : GeneralName.dNSName, host);
  }

  private static X509v3CertificateBuilder createBuilder(
      X500Principal issuer, X500Principal subject, PublicKey publicKey, Duration validity) {
    Instant now = Instant.now();
    return new JcaX509v3CertificateBuilder(
        issuer,
        new BigInteger(127, RANDOM),
        Date.from(now.minus(CLOCK_SKEW_ALLOWANCE)),
        Date.from(now.plus(validity)),
        subject,
        publicKey);
  }

  private static X509Certificate signCertificate(X509v3CertificateBuilder builder, PrivateKey key) {
    try {
      return new JcaX509CertificateConverter()
          .getCertificate(builder.build(new JcaContentSignerBuilder("SHA256withECDSA").build(key)));
    } catch (GeneralSecurityException | OperatorCreationException e) {
      throw new IllegalStateException("cannot sign a certificate with SHA256withECDSA", e);
    }
  }

  private static KeyPair generateKeyPair() {
    try {
      KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
      generator.initialize(new ECGenParameterSpec("secp256r1"), RANDOM);
      return generator.generateKeyPair();
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("this JVM cannot generate secp256r1 keys", e);
    }
  }
}

package io.tidemark.server.security;

import io.netty.util.NetUtil;
import io.tidemark.server.config.NodeSpec;
import io.tidemark.server.config.PrivateFiles;
import io.tidemark.server.config.TextFiles;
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
import java.util.ArrayList;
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
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;

/**
 * A cluster's own certificate authority, stored in its credentials directory. Immutable. Callers
 * exclude concurrent changes of that directory.
 */
public final class CertificateAuthority {
  public static final Duration DEFAULT_NODE_VALIDITY = Duration.ofDays(825);

  private static final Duration AUTHORITY_VALIDITY = Duration.ofDays(20 * 365);
  private static final Duration CLOCK_SKEW_ALLOWANCE = Duration.ofDays(1);
  private static final String KEY_FILE_NAME = "ca-key.pem";
  private static final SecureRandom RANDOM = new SecureRandom();

  /** It is not a valid node id, so no node accepts a gateway's certificate as a peer's. */
  private static final String GATEWAY_NAME = "tidemark.gateway";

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
    return storeAuthority(credentialsDirectory, name, keyPair);
  }

  /** Signs the authority's certificate, which replaces any trusted one of the same key. */
  private static CertificateAuthority storeAuthority(
      Path credentialsDirectory, X500Principal name, KeyPair keyPair) throws IOException {
    X509v3CertificateBuilder builder =
        createBuilder(name, keyPair.getPublic(), name, keyPair.getPublic(), AUTHORITY_VALIDITY)
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
    X509Certificate certificate = signCertificate(builder, keyPair.getPrivate());
    Path authorityFile = CertificateFiles.getAuthorityFile(credentialsDirectory);
    List<X509Certificate> authorities = new ArrayList<>(List.of(certificate));
    if (Files.exists(authorityFile)) {
      Pem.parseCertificates(TextFiles.readText(authorityFile)).stream()
          .filter(other -> !other.getPublicKey().equals(certificate.getPublicKey()))
          .forEach(authorities::add);
    }
    PrivateFiles.write(authorityFile, Pem.format(authorities));
    PrivateFiles.write(
        credentialsDirectory.resolve(KEY_FILE_NAME),
        Pem.format(List.of(certificate, keyPair.getPrivate())));
    return new CertificateAuthority(credentialsDirectory, certificate, keyPair.getPrivate());
  }

  /** Returns whether the authority's certificate has the key identifier that RFC 5280 requires. */
  public boolean hasKeyIdentifier() {
    return certificate.getExtensionValue(Extension.subjectKeyIdentifier.getId()) != null;
  }

  /**
   * Signs the authority's certificate again with the same name and key, so that the previous and
   * the new one verify the same certificates.
   */
  public CertificateAuthority reissueAuthority() throws IOException {
    return storeAuthority(
        credentialsDirectory,
        certificate.getSubjectX500Principal(),
        new KeyPair(certificate.getPublicKey(), privateKey));
  }

  /**
   * Returns whether {@code credentialsDirectory} has an issuing authority that its {@code ca.pem}
   * lists.
   */
  public static boolean isTrusted(Path credentialsDirectory) throws IOException {
    if (!Files.exists(credentialsDirectory.resolve(KEY_FILE_NAME))) {
      return false;
    }
    PublicKey key = load(credentialsDirectory).certificate.getPublicKey();
    String text = TextFiles.readText(CertificateFiles.getAuthorityFile(credentialsDirectory));
    return Pem.parseCertificates(text).stream()
        .anyMatch(trusted -> trusted.getPublicKey().equals(key));
  }

  /** Loads the issuing authority of {@code credentialsDirectory}. */
  public static CertificateAuthority load(Path credentialsDirectory) throws IOException {
    String text = TextFiles.readText(credentialsDirectory.resolve(KEY_FILE_NAME));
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
    return issueCertificate(PeerIdentity.ofCertificate(node), node.host(), validity);
  }

  private CertificateFiles issueCertificate(PeerIdentity identity, String host, Duration validity)
      throws IOException {
    CertificateFiles files = CertificateFiles.of(credentialsDirectory, identity.nodeId());
    PrivateFiles.write(files.identityFile(), createIdentityPem(identity, host, validity));
    return files;
  }

  /**
   * Writes the trusted authorities, and a new key and certificate for a gateway on {@code host}.
   */
  public void issueGatewayCertificate(String host, CertificateFiles output) throws IOException {
    PeerIdentity identity = new PeerIdentity(GATEWAY_NAME, NodeSpec.FIRST_GENERATION);
    PrivateFiles.write(
        output.authorityFile(),
        TextFiles.readText(CertificateFiles.getAuthorityFile(credentialsDirectory)));
    PrivateFiles.write(
        output.identityFile(), createIdentityPem(identity, host, DEFAULT_NODE_VALIDITY));
  }

  private String createIdentityPem(PeerIdentity identity, String host, Duration validity)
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
        createBuilder(
                certificate.getSubjectX500Principal(),
                certificate.getPublicKey(),
                subject,
                keyPair.getPublic(),
                validity)
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
            .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
            .addExtension(Extension.subjectAlternativeName, false, new GeneralNames(names));
    return Pem.format(List.of(signCertificate(builder, privateKey), keyPair.getPrivate()));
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
      X500Principal issuer,
      PublicKey issuerKey,
      X500Principal subject,
      PublicKey publicKey,
      Duration validity)
      throws IOException {
    JcaX509ExtensionUtils extensions;
    try {
      extensions = new JcaX509ExtensionUtils();
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("this JVM cannot compute key identifiers with SHA-1", e);
    }
    Instant now = Instant.now();
    return new JcaX509v3CertificateBuilder(
            issuer,
            new BigInteger(127, RANDOM),
            Date.from(now.minus(CLOCK_SKEW_ALLOWANCE)),
            Date.from(now.plus(validity)),
            subject,
            publicKey)
        .addExtension(
            Extension.subjectKeyIdentifier, false, extensions.createSubjectKeyIdentifier(publicKey))
        .addExtension(
            Extension.authorityKeyIdentifier,
            false,
            extensions.createAuthorityKeyIdentifier(issuerKey));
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

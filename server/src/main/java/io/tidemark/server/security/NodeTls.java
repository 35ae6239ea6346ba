package io.tidemark.server.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import io.tidemark.server.config.NodeSpec;
import io.tidemark.server.config.PrivateFiles;
import io.tidemark.server.config.TextFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.cert.CertPathValidator;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.PKIXParameters;
import java.security.cert.TrustAnchor;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import javax.net.ssl.SSLSocketFactory;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Creates the TLS handlers of one node from its current certificate. Create one handler per
 * connection, so that new connections use a rotated certificate. Thread-safe.
 */
public final class NodeTls {
  private static final Logger LOGGER = LoggerFactory.getLogger(NodeTls.class);

  private record Contexts(
      String identityPem,
      String authorityPem,
      Instant expiryTime,
      SslContext listener,
      SSLSocketFactory listenerSockets,
      SslContext peerServer,
      SslContext peerClient) {}

  private final CertificateFiles files;
  private final Map<String, Integer> minGenerationsByPeer = new ConcurrentHashMap<>();
  private volatile Contexts contexts;
  private volatile Map<String, Integer> generationsByPeer = Map.of();

  /** Maps a certificate's identity to the peer that it stands for, or to null. */
  private volatile Function<PeerIdentity, @Nullable PeerIdentity> peerResolver =
      identity -> identity;

  private volatile Map<String, String> machineIdsByPeer = Map.of();
  private volatile boolean rejectsAllPeers;

  private NodeTls(CertificateFiles files) throws IOException {
    this.files = files;
    this.contexts = loadContexts(files);
  }

  /** Loads the files, and verifies that the certificate is valid, trusted and matches its key. */
  public static NodeTls load(CertificateFiles files) throws IOException {
    return new NodeTls(files);
  }

  /** Returns the handler for a connection accepted by the HTTP or binary listener. */
  public SslHandler newListenerHandler(ByteBufAllocator allocator) {
    return contexts.listener.newHandler(allocator);
  }

  /** Returns the factory of server sockets that equal {@link #newListenerHandler}. */
  public SSLSocketFactory getListenerSocketFactory() {
    return contexts.listenerSockets;
  }

  /** Returns the factory of client sockets for the local MySQL. They do not verify the server. */
  public SSLSocketFactory getLoopbackSocketFactory() throws SSLException {
    return createSocketFactory(
        SslContextBuilder.forClient().trustManager(InsecureTrustManagerFactory.INSTANCE));
  }

  private static SSLSocketFactory createSocketFactory(SslContextBuilder builder)
      throws SSLException {
    return ((JdkSslContext) builder.sslProvider(SslProvider.JDK).build())
        .context()
        .getSocketFactory();
  }

  /** Returns the handler for an accepted peer connection. It requires a node certificate. */
  public SslHandler newPeerServerHandler(ByteBufAllocator allocator) {
    return new PeerSslHandler(contexts.peerServer.newEngine(allocator), this::isAccepted);
  }

  /** Returns the handler for a connection to a peer. It accepts only {@code peerNodeId}. */
  public SslHandler newPeerClientHandler(ByteBufAllocator allocator, String peerNodeId) {
    return new PeerSslHandler(
        contexts.peerClient.newEngine(
            allocator,
            PeerIdentity.getNodeName(machineIdsByPeer.getOrDefault(peerNodeId, peerNodeId)),
            0),
        this::isAccepted);
  }

  /** Returns the node id for which the peer's certificate stands, after a mutual handshake. */
  public String getPeerNodeId(SSLSession session) throws SSLPeerUnverifiedException {
    PeerIdentity certified = getPeerIdentity(session);
    PeerIdentity peer = peerResolver.apply(certified);
    if (peer == null) {
      throw new SSLPeerUnverifiedException(certified + " is not a peer");
    }
    return peer.nodeId();
  }

  /**
   * Accepts data only from {@code peers} in their stated generations, on established connections
   * too. Before the first call, every node certificate of the cluster is accepted.
   */
  public void setPeers(List<NodeSpec> peers) {
    Map<PeerIdentity, PeerIdentity> peersByCertificate =
        peers.stream()
            .collect(
                Collectors.toMap(
                    PeerIdentity::ofCertificate,
                    peer -> new PeerIdentity(peer.id(), peer.generation())));
    peerResolver = peersByCertificate::get;
    machineIdsByPeer =
        peers.stream().collect(Collectors.toUnmodifiableMap(NodeSpec::id, NodeSpec::getMachineId));
    generationsByPeer =
        peers.stream().collect(Collectors.toUnmodifiableMap(NodeSpec::id, NodeSpec::generation));
  }

  /** Rejects every peer for good, whatever {@link #setPeers} lists. */
  public void rejectAllPeers() {
    rejectsAllPeers = true;
  }

  /** Returns the generations of the last {@link #setPeers} call, by node id. */
  public Map<String, Integer> getPeerGenerations() {
    return generationsByPeer;
  }

  /**
   * Rejects {@code peerId} below {@code generation}, even if {@link #setPeers} lists it. Replaces
   * the previous minimum, also by a lower one.
   */
  public void setMinGeneration(String peerId, int generation) {
    Integer previous = minGenerationsByPeer.put(peerId, generation);
    if (!Objects.equals(previous, generation)
        && generation > generationsByPeer.getOrDefault(peerId, generation)) {
      LOGGER.info(
          "The other peer accepts generation {} of node {}; rejecting the earlier ones",
          generation,
          peerId);
    }
  }

  /** Returns the DNS name by which a certificate identifies {@code nodeId}. */
  public static String getCertificateName(String nodeId) {
    return PeerIdentity.getNodeName(nodeId);
  }

  /** Returns the PEM text of the authorities in use. */
  public String getAuthorityPem() {
    return contexts.authorityPem;
  }

  /**
   * Writes the certificate in use to {@code copies}. Their authorities include its intermediate
   * ones, because MySQL's reload verifies {@code ssl_cert} with {@code ssl_ca} alone.
   */
  public void writeCopies(CertificateFiles copies) throws IOException {
    Contexts current = contexts;
    List<X509Certificate> chain = Pem.parseCertificates(current.identityPem);
    writeIfChanged(
        copies.authorityFile(), Pem.format(chain.subList(1, chain.size())) + current.authorityPem);
    writeIfChanged(copies.identityFile(), current.identityPem);
  }

  /** A node must also start on a full disk. */
  private static void writeIfChanged(Path file, String text) throws IOException {
    if (Files.notExists(file) || !Arrays.equals(Files.readAllBytes(file), text.getBytes(UTF_8))) {
      PrivateFiles.write(file, text);
    }
  }

  /** Returns when the certificate in use, or one of its authorities, expires. */
  public Instant getExpiryTime() {
    return contexts.expiryTime;
  }

  /**
   * Loads the files again if their content changed, and returns whether it did. Blocks on disk.
   *
   * @throws IOException if the new content is invalid; the previous certificate stays in use
   */
  public synchronized boolean reloadIfChanged() throws IOException {
    if (TextFiles.readText(files.identityFile()).equals(contexts.identityPem)
        && TextFiles.readText(files.authorityFile()).equals(contexts.authorityPem)) {
      return false;
    }
    contexts = loadContexts(files);
    return true;
  }

  static PeerIdentity getPeerIdentity(SSLSession session) throws SSLPeerUnverifiedException {
    try {
      return PeerIdentity.of((X509Certificate) session.getPeerCertificates()[0]);
    } catch (CertificateException e) {
      throw new SSLPeerUnverifiedException(e.getMessage());
    }
  }

  private boolean isAccepted(PeerIdentity certified) {
    PeerIdentity identity = peerResolver.apply(certified);
    return identity != null
        && !rejectsAllPeers
        && identity.generation() >= minGenerationsByPeer.getOrDefault(identity.nodeId(), 0);
  }

  private static Contexts loadContexts(CertificateFiles files) throws IOException {
    String identityPem = TextFiles.readText(files.identityFile());
    String authorityPem = TextFiles.readText(files.authorityFile());
    try {
      return buildContexts(identityPem, authorityPem);
    } catch (GeneralSecurityException | IOException | RuntimeException e) {
      throw new IOException(
          "cannot use %s with %s: %s"
              .formatted(files.identityFile(), files.authorityFile(), e.getMessage()),
          e);
    }
  }

  private static Contexts buildContexts(String identityPem, String authorityPem)
      throws GeneralSecurityException, IOException {
    List<X509Certificate> chain = Pem.parseCertificates(identityPem);
    List<X509Certificate> authorities = Pem.parseCertificates(authorityPem);
    PrivateKey key = Pem.parsePrivateKey(identityPem);
    validateChain(chain, authorities);
    validateKey(key, chain.get(0));
    return new Contexts(
        identityPem,
        authorityPem,
        CertificateFiles.computeExpiryTime(chain, authorities),
        SslContextBuilder.forServer(key, chain).protocols("TLSv1.3", "TLSv1.2").build(),
        createSocketFactory(SslContextBuilder.forServer(key, chain)),
        SslContextBuilder.forServer(key, chain)
            .protocols("TLSv1.3")
            .trustManager(authorities)
            .clientAuth(ClientAuth.REQUIRE)
            .build(),
        SslContextBuilder.forClient()
            .protocols("TLSv1.3")
            .keyManager(key, chain)
            .trustManager(authorities)
            .endpointIdentificationAlgorithm("HTTPS")
            .build());
  }

  private static void validateKey(PrivateKey key, X509Certificate certificate)
      throws GeneralSecurityException {
    Signature signature =
        Signature.getInstance(
            key.getAlgorithm().equals("RSA") ? "SHA256withRSA" : "SHA256withECDSA");
    signature.initSign(key);
    byte[] signed = signature.sign();
    signature.initVerify(certificate.getPublicKey());
    if (!signature.verify(signed)) {
      throw new CertificateException("the private key does not belong to the certificate");
    }
  }

  private static void validateChain(List<X509Certificate> chain, List<X509Certificate> authorities)
      throws GeneralSecurityException {
    PKIXParameters parameters =
        new PKIXParameters(
            authorities.stream()
                .map(authority -> new TrustAnchor(authority, null))
                .collect(Collectors.toSet()));
    parameters.setRevocationEnabled(false);
    CertPathValidator.getInstance("PKIX")
        .validate(CertificateFactory.getInstance("X.509").generateCertPath(chain), parameters);
  }
}

package io.tidemark.server.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.ReferenceCountUtil;
import io.tidemark.server.config.NodeSpec;
import io.tidemark.server.config.Ports;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NodeTlsTest {
  private static final byte[] PAYLOAD = {7};

  @TempDir private Path directory;
  private CertificateAuthority authority;
  private NodeTls first;
  private NodeTls second;

  /** A TLS connection in memory. */
  private record Link(EmbeddedChannel client, EmbeddedChannel server) {
    static Link open(NodeTls client, NodeTls server, String expectedServerId) {
      return new Link(
          new EmbeddedChannel(
              client.newPeerClientHandler(ByteBufAllocator.DEFAULT, expectedServerId)),
          new EmbeddedChannel(server.newPeerServerHandler(ByteBufAllocator.DEFAULT)));
    }

    /**
     * Sends one byte and returns whether the server decrypted it. A closed channel loses its
     * handlers and passes ciphertext on, so the content is compared.
     */
    boolean deliverByte() {
      client.writeAndFlush(Unpooled.wrappedBuffer(PAYLOAD));
      while (!client.outboundMessages().isEmpty() || !server.outboundMessages().isEmpty()) {
        forwardMessages(client, server);
        forwardMessages(server, client);
      }
      ByteBuf received = server.readInbound();
      try {
        return Unpooled.wrappedBuffer(PAYLOAD).equals(received);
      } finally {
        ReferenceCountUtil.release(received);
      }
    }

    private static void forwardMessages(EmbeddedChannel source, EmbeddedChannel target) {
      for (Object message = source.readOutbound();
          message != null;
          message = source.readOutbound()) {
        target.pipeline().fireChannelRead(message).fireChannelReadComplete();
        target.runPendingTasks();
      }
    }
  }

  @BeforeEach
  void issueCertificates() throws IOException {
    authority = CertificateAuthority.create(directory);
    first = NodeTls.load(authority.issueCertificate("s0-a", "127.0.0.1"));
    second = NodeTls.load(authority.issueCertificate("s0-b", "127.0.0.1"));
  }

  @Test
  void identifiesClientNode() throws IOException {
    Link link = Link.open(first, second, "s0-b");

    assertThat(link.deliverByte()).isTrue();
    assertThat(
            second.getPeerNodeId(
                link.server.pipeline().get(SslHandler.class).engine().getSession()))
        .isEqualTo("s0-a");
  }

  @Test
  void rejectsServerWithAnotherNodeId() {
    assertThat(Link.open(first, second, "s0-c").deliverByte()).isFalse();
  }

  @Test
  void rejectsClientOfAnotherAuthority() throws IOException {
    // The client trusts both authorities, so only the server can reject the connection.
    Path otherDirectory = Files.createDirectory(directory.resolve("other"));
    Files.copy(
        CertificateFiles.getAuthorityFile(directory),
        CertificateFiles.getAuthorityFile(otherDirectory));
    NodeTls foreign =
        NodeTls.load(
            CertificateAuthority.create(otherDirectory).issueCertificate("s0-a", "127.0.0.1"));

    assertThat(Link.open(foreign, second, "s0-b").deliverByte()).isFalse();
  }

  @Test
  void acceptsOnlyOneGenerationAtATime() throws IOException {
    NodeSpec original =
        new NodeSpec("s0-a", 0, "127.0.0.1", "127.0.0.1", Ports.DEFAULTS, directory, Map.of());
    NodeTls replacement =
        NodeTls.load(authority.issueCertificate(original.withNextGeneration(), Duration.ofDays(1)));
    second.setPeers(List.of(original));
    Link established = Link.open(first, second, "s0-b");
    assertThat(established.deliverByte()).isTrue();
    assertThat(Link.open(replacement, second, "s0-b").deliverByte()).isFalse();

    second.setPeers(List.of(original.withNextGeneration()));

    assertThat(established.deliverByte()).isFalse();
    assertThat(Link.open(first, second, "s0-b").deliverByte()).isFalse();
    assertThat(Link.open(replacement, second, "s0-b").deliverByte()).isTrue();
  }

  @Test
  void connectsAtEveryStepOfAuthorityRotation() throws IOException {
    CertificateAuthority newAuthority = CertificateAuthority.create(directory);
    reloadOneAtATime();
    newAuthority.issueCertificate("s0-a", "127.0.0.1");
    newAuthority.issueCertificate("s0-b", "127.0.0.1");
    reloadOneAtATime();
    newAuthority.removeOtherAuthorities();
    reloadOneAtATime();

    assertThat(first.reloadIfChanged()).isFalse();
  }

  @Test
  void keepsCertificateIfNewKeyDoesNotMatch() throws IOException {
    CertificateFiles files = CertificateFiles.of(directory, "s0-a");
    String otherIdentity = Files.readString(CertificateFiles.of(directory, "s0-b").identityFile());
    Files.writeString(
        files.identityFile(),
        Pem.format(List.of(files.readCertificate(), Pem.parsePrivateKey(otherIdentity))));

    assertThatThrownBy(first::reloadIfChanged)
        .hasMessageContaining("does not belong to the certificate");
    assertThat(Link.open(first, second, "s0-b").deliverByte()).isTrue();
  }

  @Test
  void expiresWithItsAuthority() throws IOException {
    NodeSpec node =
        new NodeSpec("s0-a", 0, "127.0.0.1", "127.0.0.1", Ports.DEFAULTS, directory, Map.of());
    CertificateFiles files = authority.issueCertificate(node, Duration.ofDays(30 * 365));
    String authorityPem = Files.readString(files.authorityFile());
    Instant expected = Pem.parseCertificates(authorityPem).get(0).getNotAfter().toInstant();

    assertThat(NodeTls.load(files).getExpiryTime()).isEqualTo(expected);
  }

  private void reloadOneAtATime() throws IOException {
    for (NodeTls node : List.of(first, second)) {
      assertThat(node.reloadIfChanged()).isTrue();
      assertThat(Link.open(first, second, "s0-b").deliverByte()).isTrue();
      assertThat(Link.open(second, first, "s0-a").deliverByte()).isTrue();
    }
  }
}

package io.tidemark.server.consensus.raft;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.tidemark.mysql.control.DurableFiles;
import io.tidemark.mysql.testing.TestPorts;
import io.tidemark.protocol.HostPort;
import io.tidemark.server.consensus.ConsensusConfig;
import io.tidemark.server.consensus.ConsensusSettings;
import io.tidemark.server.consensus.ConsensusState;
import io.tidemark.server.log.CommittedLog;
import io.tidemark.server.log.LogWriter;
import io.tidemark.server.log.ReplicatedCounter;
import io.tidemark.server.security.CertificateAuthority;
import io.tidemark.server.security.NodeTls;
import io.tidemark.server.watermark.Watermarks;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Three Raft nodes in this process, with real sockets, TLS and disks. Not thread-safe. */
final class TestRaftGroup implements AutoCloseable {
  static final String HOST = "127.0.0.1";
  private static final long TIMEOUT_NS = TimeUnit.SECONDS.toNanos(60);

  final List<Member> members = new ArrayList<>();
  final CertificateAuthority authority;

  /** One node, which can be stopped and started like a process. */
  static final class Member {
    final ConsensusConfig config;
    final NodeTls tls;
    Watermarks watermarks = new Watermarks();
    ReplicatedCounter counter = new ReplicatedCounter();
    MeterRegistry registry = new SimpleMeterRegistry();
    private @Nullable RaftConsensus consensus;

    Member(ConsensusConfig config, NodeTls tls) {
      this.config = config;
      this.tls = tls;
    }

    void start() throws IOException {
      Watermarks started = new Watermarks();
      // Stands in for a MySQL server that applies and syncs each transaction at once.
      started.durable().addListener(() -> started.submitted().advance(started.durable().get()));
      started.submitted().addListener(() -> started.publishVisible(started.submitted().get()));
      started.visible().addListener(() -> started.publishSynced(0, started.visible().get()));
      watermarks = started;
      counter = new ReplicatedCounter();
      registry = new SimpleMeterRegistry();
      consensus =
          RaftConsensus.start(
              config, tls, started, Map.of(ReplicatedCounter.NAME, counter), registry);
    }

    void stop() {
      if (consensus != null) {
        consensus.close();
        consensus = null;
      }
    }

    void deleteLog() throws IOException {
      DurableFiles.deleteRecursively(config.logDirectory());
    }

    void deleteMarker() throws IOException {
      DurableFiles.deleteRecursively(config.markerDirectory());
    }

    RaftConsensus getConsensus() {
      return Objects.requireNonNull(consensus);
    }

    ConsensusState getState() {
      return getConsensus().getState();
    }

    CommittedLog getLog() {
      return getConsensus().getLog();
    }

    LogWriter getWriter() {
      return getConsensus().openWriter(getState().term());
    }

    boolean isLeader() {
      return consensus != null && getState().isLeader();
    }

    @Override
    public String toString() {
      return config.nodeId()
          + (consensus == null
              ? " stopped"
              : " at " + getLog().getLastPosition() + " " + getState());
    }
  }

  /** Creates the members without starting them. */
  TestRaftGroup(Path directory, ConsensusSettings settings) throws IOException {
    authority = CertificateAuthority.create(directory.resolve("credentials"));
    int firstPort = TestPorts.reserveRange(3);
    List<String> ids = List.of("a" + firstPort, "b" + firstPort, "c" + firstPort);
    for (String id : ids) {
      ConsensusConfig config =
          new ConsensusConfig(
              id,
              ids.stream().filter(peerId -> !peerId.equals(id)).toList(),
              new HostPort(HOST, firstPort + ids.indexOf(id)),
              peerId -> new HostPort(HOST, firstPort + ids.indexOf(peerId)),
              directory.resolve(id).resolve("log"),
              directory.resolve(id).resolve("marker"),
              settings);
      members.add(new Member(config, NodeTls.load(authority.issueCertificate(id, HOST))));
    }
  }

  void startAll() throws IOException {
    for (Member member : members) {
      member.start();
    }
  }

  Member waitForLeader() throws Exception {
    List<Member> leaders = new ArrayList<>();
    waitUntil(() -> leaders.addAll(members.stream().filter(Member::isLeader).toList()));
    return leaders.get(0);
  }

  List<Member> getOthers(Member excluded) {
    return members.stream().filter(member -> !member.equals(excluded)).toList();
  }

  void waitUntil(Callable<Boolean> condition) throws Exception {
    long startNs = System.nanoTime();
    while (!condition.call()) {
      if (System.nanoTime() - startNs > TIMEOUT_NS) {
        throw new AssertionError("timeout with members " + members);
      }
      Thread.sleep(5);
    }
  }

  @Override
  public void close() {
    members.forEach(Member::stop);
  }
}

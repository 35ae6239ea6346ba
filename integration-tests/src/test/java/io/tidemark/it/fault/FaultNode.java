package io.tidemark.it.fault;

import io.tidemark.cli.cluster.ProcessIdentity;
import io.tidemark.it.injection.LoopDisk;
import io.tidemark.it.injection.ProcessPauser;
import io.tidemark.it.injection.ProxyNetwork;
import io.tidemark.it.support.CommandResult;
import io.tidemark.it.support.Launcher;
import io.tidemark.it.support.TestCluster;
import io.tidemark.mysql.control.DurableFiles;
import io.tidemark.mysql.control.MysqlAccounts;
import io.tidemark.mysql.control.MysqlEndpoint;
import io.tidemark.protocol.HostPort;
import io.tidemark.protocol.NodeStatus;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.server.config.NodeSpec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The things that can be done to one node. {@code disk} is null without loop disks. */
record FaultNode(TestCluster cluster, ProxyNetwork network, NodeConfig config, LoopDisk disk) {

  private static final int DAMAGED_BYTES = 100;

  /** The processes that receive a signal. */
  enum SignalTarget {
    NODE,
    MYSQL,
    BOTH;

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  String getId() {
    return config.self().id();
  }

  NodeStatus getStatus() {
    return cluster.getStatus(getId());
  }

  /** Sends a signal to those of the processes that exist, and returns them. */
  List<ProcessIdentity> sendSignal(SignalTarget signalTarget, String signalName) throws Exception {
    List<ProcessIdentity> processes = new ArrayList<>();
    if (signalTarget != SignalTarget.MYSQL) {
      cluster.getLocalCluster().findProcess(getId()).ifPresent(processes::add);
    }
    if (signalTarget != SignalTarget.NODE) {
      cluster.getLocalCluster().findMysqlProcess(getId()).ifPresent(processes::add);
    }
    ProcessIdentity.sendSignal(processes, signalName);
    return processes;
  }

  /** Sends a signal, and waits until it has ended the processes or has paused them for a time. */
  void applySignal(SignalTarget signalTarget, String signalName, long pauseMs) throws Exception {
    List<ProcessIdentity> processes = sendSignal(signalTarget, signalName);
    Thread.sleep(pauseMs);
    if (signalName.equals("STOP")) {
      ProcessIdentity.sendSignal(processes, "CONT");
    } else {
      cluster.waitUntil(
          processes + " have ended",
          () -> processes.stream().noneMatch(ProcessIdentity::isRunning));
    }
  }

  /**
   * Stops the processes for {@code stopMs} of each {@code periodMs}, until the result is closed.
   */
  AutoCloseable startStalling(SignalTarget signalTarget, int stopMs, int periodMs)
      throws Exception {
    List<ProcessIdentity> processes = sendSignal(signalTarget, "CONT");
    return new ProcessPauser(processes, () -> stopMs, () -> periodMs - stopMs);
  }

  void killProcesses() throws Exception {
    cluster.killNode(getId());
  }

  void startProcesses() throws Exception {
    cluster.startNode(getId());
  }

  void isolateFromPeers() {
    network.partitionNode(getId(), config.getPeers().stream().map(NodeSpec::id).toList());
  }

  void blockOutgoing() {
    config.getPeers().forEach(peer -> network.blockOneWay(getId(), peer.id()));
  }

  void blockIncoming() {
    config.getPeers().forEach(peer -> network.blockOneWay(peer.id(), getId()));
  }

  /** Runs {@code statements} with the node's own account, as an administrator could. */
  void executeAsAdministrator(String... statements) throws SQLException {
    HostPort address = config.self().getMysqlAddress();
    var endpoint =
        new MysqlEndpoint(
            address.host(),
            address.port(),
            MysqlAccounts.NODE_USER,
            config.credentials().nodePassword());
    try (Connection connection = endpoint.openConnection();
        Statement statement = connection.createStatement()) {
      for (String sql : statements) {
        statement.execute(sql);
      }
    }
  }

  /** Deletes what a reboot loses. */
  void deleteMarker() throws IOException {
    DurableFiles.deleteRecursively(config.getMarkerDirectory());
  }

  /** Makes about half of the files durable, as the kernel's writeback can in any order. */
  void syncRandomFiles(Random random) throws IOException {
    try (Stream<Path> files = Files.walk(getDataDirectory())) {
      for (Path file : files.filter(Files::isRegularFile).sorted().toList()) {
        if (random.nextBoolean()) {
          DurableFiles.sync(file);
        }
      }
    }
  }

  CommandResult runSwitchover() throws IOException, InterruptedException {
    return cluster.runCommand("switchover", "--shard", config.self().shard());
  }

  void eraseDisk() throws IOException {
    Path directory = getDataDirectory();
    DurableFiles.deleteRecursively(directory);
    Files.createDirectory(directory);
  }

  void saveBackup() throws Exception {
    Launcher.runProcess(
            new ProcessBuilder(
                "cp",
                "-a",
                "--sparse=always",
                getDataDirectory().toString(),
                getBackupDirectory().toString()))
        .assertSuccess();
  }

  void restoreBackup() throws IOException {
    eraseDisk();
    Files.move(getBackupDirectory(), getDataDirectory(), StandardCopyOption.REPLACE_EXISTING);
  }

  /** Deletes MySQL's data dictionary, so that only a clone can repair the node. */
  void damageMysqlData() throws IOException {
    Files.delete(getDataDirectory().resolve("mysql/mysql.ibd"));
  }

  /** Zeroes the last written bytes of the newest log segment. */
  void tearLog() throws IOException {
    overwriteLog(1, (byte) 0);
  }

  /** Overwrites bytes in the middle of the newest log segment. */
  void corruptLog() throws IOException {
    overwriteLog(0.5, (byte) 0x55);
  }

  /**
   * Returns the first of {@code nodes} whose status has a detail that starts with {@code regex}.
   */
  static FaultNode awaitStep(List<FaultNode> nodes, String regex) throws InterruptedException {
    Pattern pattern = Pattern.compile(regex);
    long deadlineNs = System.nanoTime() + TestCluster.TIMEOUT.toNanos();
    while (System.nanoTime() - deadlineNs < 0) {
      for (FaultNode node : nodes) {
        if (pattern.matcher(node.getStatus().detail()).lookingAt()) {
          return node;
        }
      }
      // Steps last milliseconds, which is below the interval of TestCluster.waitUntil.
      Thread.sleep(1);
    }
    throw new AssertionError(
        "no node reached '" + regex + "': " + nodes.stream().map(FaultNode::getStatus).toList());
  }

  private void overwriteLog(double endFraction, byte value) throws IOException {
    try (Stream<Path> files = Files.walk(getDataDirectory().resolve("log"))) {
      Path segment =
          files
              .filter(file -> file.toString().endsWith(".segment"))
              .max(Comparator.naturalOrder())
              .orElseThrow();
      byte[] bytes = Files.readAllBytes(segment);
      int writtenLength = bytes.length;
      while (writtenLength > 0 && bytes[writtenLength - 1] == 0) {
        writtenLength--;
      }
      int endOffset = (int) (writtenLength * endFraction);
      Arrays.fill(bytes, Math.max(0, endOffset - DAMAGED_BYTES), endOffset, value);
      Files.write(segment, bytes);
    }
  }

  private Path getDataDirectory() throws IOException {
    return config.self().dataDirectory().toRealPath();
  }

  private Path getBackupDirectory() throws IOException {
    return getDataDirectory().resolveSibling(getId() + "-backup");
  }
}

package io.tidemark.cli.bench;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.cli.cluster.LocalCluster;
import io.tidemark.cli.support.CommandException;
import io.tidemark.server.config.NodeSpec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Limits what each node of a temporary cluster sends to consumers and to its peers together, as its
 * machine's link would. It uses the kernel's traffic control, and only in a network namespace that
 * {@link #runInNamespace} has created. Not thread-safe.
 */
final class LinkLimiter {
  private static final String PARENT_VARIABLE = "TIDEMARK_BENCH_PARENT_NAMESPACE";
  private static final int QUEUE_MS = 100;
  private static final int MIN_QUEUE_BYTES = 128 << 10;

  /** A line of {@code ss}: the local port, the remote port and the process. */
  private static final Pattern SOCKET =
      Pattern.compile(":(\\d+) +\\S+:(\\d+) +users:.*pid=(\\d+),");

  private record Socket(int localPort, int remotePort, long pid) {}

  private final long bytesPerSecond;

  /** Enables the loopback interface of this process's namespace. */
  LinkLimiter(long bytesPerSecond) throws IOException, InterruptedException {
    if (!isInOwnNamespace()) {
      throw new IllegalStateException("the process is not in a namespace of its own");
    }
    this.bytesPerSecond = bytesPerSecond;
    runCommand("ip link set lo up mtu 1500");
  }

  /** Returns whether the parent process has put this one into a new network namespace. */
  static boolean isInOwnNamespace() throws IOException {
    String parentNamespace = System.getenv(PARENT_VARIABLE);
    return parentNamespace != null && !parentNamespace.equals(readNamespace());
  }

  /** Runs Tidemark with {@code arguments} in a new network namespace, and returns its status. */
  static int runInNamespace(List<String> arguments) throws IOException, InterruptedException {
    List<String> command = new ArrayList<>(List.of("unshare", "--net"));
    if (!Files.getAttribute(Path.of("/proc/self"), "unix:uid").equals(0)) {
      command.add("--map-root-user");
    }
    command.add(LocalCluster.getLauncher().toString());
    command.addAll(arguments);
    ProcessBuilder builder = new ProcessBuilder(command).inheritIO();
    builder.environment().put(PARENT_VARIABLE, readNamespace());
    builder.environment().merge("PATH", "/usr/sbin:/sbin", (path, more) -> path + ":" + more);
    Process process = builder.start();
    Runtime.getRuntime().addShutdownHook(new Thread(process::destroy, "bench-stop"));
    return process.waitFor();
  }

  /** Limits the listeners of {@code nodes}, and their current connections to each other. */
  void limitLinks(List<NodeSpec> nodes) throws IOException, InterruptedException {
    List<Socket> sockets =
        SOCKET
            .matcher(runCommand("ss --tcp --numeric --processes --no-header"))
            .results()
            .map(
                line ->
                    new Socket(
                        Integer.parseInt(line.group(1)),
                        Integer.parseInt(line.group(2)),
                        Long.parseLong(line.group(3))))
            .toList();
    Set<Integer> raftPorts =
        nodes.stream().map(node -> node.ports().raft()).collect(Collectors.toSet());
    runCommand("tc qdisc add dev lo root handle 1: htb");
    int link = 1;
    for (NodeSpec node : nodes) {
      Set<Integer> ports =
          new TreeSet<>(List.of(node.ports().binary(), node.ports().http(), node.ports().raft()));
      Set<Long> pids =
          sockets.stream()
              .filter(socket -> socket.localPort() == node.ports().raft())
              .map(Socket::pid)
              .collect(Collectors.toSet());
      sockets.stream()
          .filter(socket -> pids.contains(socket.pid()) && raftPorts.contains(socket.remotePort()))
          .forEach(socket -> ports.add(socket.localPort()));
      addLink(Integer.toHexString(++link), ports);
    }
  }

  void removeLimits() throws IOException, InterruptedException {
    runCommand("tc qdisc del dev lo root");
  }

  private void addLink(String link, Set<Integer> sourcePorts)
      throws IOException, InterruptedException {
    runCommand(
        "tc class add dev lo parent 1: classid 1:%s htb rate %dbps burst 128k cburst 128k quantum 65536"
            .formatted(link, bytesPerSecond));
    runCommand(
        "tc qdisc add dev lo parent 1:%s handle %s: bfifo limit %d"
            .formatted(link, link, Math.max(MIN_QUEUE_BYTES, bytesPerSecond * QUEUE_MS / 1000)));
    for (int port : sourcePorts) {
      runCommand(
          "tc filter add dev lo parent 1: protocol ip prio 1 u32 match ip sport %d 0xffff flowid 1:%s"
              .formatted(port, link));
    }
  }

  private static String readNamespace() throws IOException {
    return Files.readSymbolicLink(Path.of("/proc/self/ns/net")).toString();
  }

  private static String runCommand(String command) throws IOException, InterruptedException {
    Process process = new ProcessBuilder(command.split(" ", -1)).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    if (process.waitFor() != 0) {
      throw new CommandException("'" + command + "' failed: " + output.strip());
    }
    return output;
  }
}

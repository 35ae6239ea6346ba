package io.tidemark.cli.cluster;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/**
 * Identifies one Linux process, also after its pid has been reused or the machine has rebooted.
 * Immutable.
 *
 * @param startMarker the boot id and the process's start time in clock ticks
 */
public record ProcessIdentity(long pid, String startMarker) {
  // Indexes into the fields of /proc/PID/stat that follow the command name.
  private static final int STATE_INDEX = 0;
  private static final int THREAD_COUNT_INDEX = 17;
  private static final int START_TIME_INDEX = 19;

  /**
   * Returns the identity of the running process {@code pid}. Unlike {@link ProcessHandle}, it
   * treats a zombie as ended, because a container may have no init process that reaps it.
   */
  public static Optional<ProcessIdentity> find(long pid) {
    try {
      String stat =
          Files.readString(Path.of("/proc/" + pid + "/stat"), StandardCharsets.ISO_8859_1);
      String[] fields = stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1);
      // The other threads of a zombie main thread still hold the process's sockets and locks.
      if (fields[STATE_INDEX].equals("Z") && Integer.parseInt(fields[THREAD_COUNT_INDEX]) <= 1) {
        return Optional.empty();
      }
      String bootId = Files.readAllLines(Path.of("/proc/sys/kernel/random/boot_id")).get(0);
      return Optional.of(new ProcessIdentity(pid, bootId + "/" + fields[START_TIME_INDEX]));
    } catch (IOException e) {
      return Optional.empty();
    }
  }

  public boolean isRunning() {
    return find(pid).equals(Optional.of(this));
  }

  /** Returns the file name of the executable, or the empty string if the process has ended. */
  String getProgramName() {
    try {
      // Unlike /proc/PID/exe, this is readable if the executable has a file capability.
      return Files.readString(Path.of("/proc/" + pid + "/comm"), StandardCharsets.ISO_8859_1)
          .strip();
    } catch (IOException e) {
      return "";
    }
  }

  public List<ProcessIdentity> findDescendants() {
    return ProcessHandle.of(pid).stream()
        .flatMap(ProcessHandle::descendants)
        .flatMap(process -> find(process.pid()).stream())
        .toList();
  }

  /** Sends a signal such as {@code TERM} or {@code STOP} to those of {@code processes} that run. */
  public static void sendSignal(List<ProcessIdentity> processes, String signalName)
      throws IOException, InterruptedException {
    List<ProcessIdentity> running = processes.stream().filter(ProcessIdentity::isRunning).toList();
    if (running.isEmpty()) {
      return;
    }
    List<String> pids = running.stream().map(process -> Long.toString(process.pid)).toList();
    ProcessBuilder kill = new ProcessBuilder("sh", "-c", "kill -s \"$0\" \"$@\"", signalName);
    kill.command().addAll(pids);
    int exitStatus = kill.redirectError(ProcessBuilder.Redirect.DISCARD).start().waitFor();
    if (exitStatus != 0 && running.stream().allMatch(ProcessIdentity::isRunning)) {
      throw new IOException("cannot send SIG" + signalName + " to the processes " + pids);
    }
  }
}

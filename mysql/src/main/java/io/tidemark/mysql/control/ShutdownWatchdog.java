package io.tidemark.mysql.control;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;

/**
 * A process that kills a primary as soon as it begins to shut down.
 *
 * <p>A clean shutdown closes ordinary connections at once, and some seconds later confirms the
 * commits that wait for an acknowledgment. The watchdog holds an ordinary connection and sends
 * SIGKILL when it ends. It is a separate process so that it also acts while the JVM is paused, and
 * it ignores a SIGTERM that is sent to the whole process tree. Thread-safe.
 */
public final class ShutdownWatchdog implements AutoCloseable {
  static final String STATEMENT = "DO SLEEP(2000000000)";

  private static final String SCRIPT =
      ChildProcesses.IGNORE_STOP_SIGNALS
          + "; echo; exec >/dev/null 2>&1;"
          + " \"$1\" --defaults-file=/dev/stdin --no-login-paths --protocol=TCP --get-server-public-key"
          + " --skip-reconnect --execute '"
          + STATEMENT
          + "'; kill -KILL \"$2\"";

  private final Process shell;

  private ShutdownWatchdog(Process shell) {
    this.shell = shell;
  }

  public static ShutdownWatchdog start(MysqlServerConfig config, MysqlProcess server)
      throws IOException, InterruptedException {
    String client = config.installation().getProgram("mysql").toString();
    Process shell =
        ChildProcesses.start(
            new ProcessBuilder(
                    "sh", "-c", SCRIPT, "watchdog", client, Long.toString(server.getPid()))
                .redirectErrorStream(true));
    // The shell prints a line once it ignores the signals.
    if (shell.getInputStream().read() != '\n') {
      throw new IOException("the shutdown watchdog's shell did not start");
    }
    MysqlEndpoint endpoint = config.getNodeEndpoint();
    Map<String, String> options =
        Map.of(
            "host", endpoint.host(),
            "port", Integer.toString(endpoint.port()),
            "user", endpoint.user(),
            "password", endpoint.password());
    try (OutputStream input = shell.getOutputStream()) {
      input.write(
          MysqlOptions.formatOptionFile("client", options).getBytes(StandardCharsets.UTF_8));
    }
    return new ShutdownWatchdog(shell);
  }

  public boolean isAlive() {
    return shell.isAlive();
  }

  /** Ends the watchdog without killing the server. */
  @Override
  public void close() {
    List<ProcessHandle> clients = shell.children().toList();
    shell.destroyForcibly().onExit().join();
    clients.forEach(ProcessHandle::destroyForcibly);
  }
}

package io.tidemark.mysql.control;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * One {@code mysqld} process, which the kernel kills when this JVM ends. For a data directory
 * {@code D}, its option file is {@code D.cnf} and its log {@code D.log}. Thread-safe.
 */
public final class MysqlProcess {
  private static final Duration CONNECT_RETRY_INTERVAL = Duration.ofMillis(25);
  private static final Duration STALL_TIMEOUT = Duration.ofSeconds(60);

  private static final long MAX_LOG_BYTES = 8 << 20;

  /** A clean shutdown, a refused start, and SIGKILL. */
  private static final Set<Integer> NON_CRASH_EXIT_STATUSES = Set.of(0, 1, 137);

  private static final String PAGE_CORRUPTION_ERROR_CODE = "[MY-011906]";
  private static final String MISSING_TABLESPACE_WARNING_CODE = "[MY-012351]";
  private static final String INVALID_TABLESPACE_ERROR_CODE = "[MY-012131]";
  private static final String UNKNOWN_TIME_ZONE_ERROR_CODE = "[MY-010361]";
  private static final String INNODB_STARTED_CODE = "[MY-013577]";
  private static final Pattern UPGRADE_ERROR = Pattern.compile("(?i) upgrad");

  private static final int EXIT_LINE_COUNT = 100;
  private static final Pattern RESOURCE_ERROR =
      Pattern.compile(
          "(?i)cannot allocate|out of memory|bad_alloc|no space left|disk quota exceeded"
              + "|too many open files|resource temporarily unavailable|address already in use");

  private final Process process;
  private final Path dataDirectory;
  private final Path logFile;
  private volatile long logOffset;
  private volatile @Nullable String serverUuid;

  private MysqlProcess(Process process, Path dataDirectory, Path logFile, long logOffset) {
    this.process = process;
    this.dataDirectory = dataDirectory;
    this.logFile = logFile;
    this.logOffset = logOffset;
  }

  /**
   * Creates a database in {@code dataDirectory} with the named time zones, whose only usable
   * accounts are Tidemark's.
   */
  public static void initialize(MysqlServerConfig config, Path dataDirectory)
      throws IOException, InterruptedException {
    Path initFile = appendSuffix(dataDirectory, ".sql");
    Files.deleteIfExists(initFile);
    Files.createFile(
        initFile,
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    try {
      List<String> statements = new ArrayList<>(config.accounts().getCreationStatements());
      statements.add("DROP USER root@localhost");
      statements.addAll(TimeZoneTables.formatStatements());
      Files.writeString(initFile, String.join(";\n", statements) + ";\n");
      Map<String, String> options = config.createInitializationOptions(dataDirectory);
      options.put("init_file", initFile.toString());
      options.put("initialize_insecure", "1");
      // MySQL would look up a named zone before it has the tables.
      options.keySet().removeIf(name -> name.endsWith("default_time_zone"));
      MysqlProcess initializer = start(config.installation(), dataDirectory, options);
      try {
        if (initializer.process.waitFor() != 0) {
          throw new IOException(initializer.describeExit());
        }
      } finally {
        initializer.kill();
      }
    } finally {
      Files.deleteIfExists(initFile);
    }
  }

  /** Starts a fenced server. It accepts connections once {@link #awaitReady} returns. */
  public static MysqlProcess start(MysqlServerConfig config, Path dataDirectory)
      throws IOException, InterruptedException {
    MysqlProcess server =
        start(config.installation(), dataDirectory, config.createServerOptions(dataDirectory));
    BinlogWriteback.startThread(dataDirectory, server::isAlive);
    return server;
  }

  /** Starts a server with exactly the given {@code options}. */
  public static MysqlProcess start(
      MysqlInstallation installation, Path dataDirectory, Map<String, String> options)
      throws IOException, InterruptedException {
    Path optionFile =
        Files.writeString(
            appendSuffix(dataDirectory, ".cnf"), MysqlOptions.formatOptionFile("mysqld", options));
    Path logFile = appendSuffix(dataDirectory, ".log");
    rotateIfFull(logFile);
    long logOffset = Files.exists(logFile) ? Files.size(logFile) : 0;
    // An initialization needs a missing or empty directory.
    if (MysqlVersion.readDataVersion(dataDirectory).isPresent()) {
      BinlogNumbering.createPlaceholder(dataDirectory);
    }
    String program = installation.serverProgram().toString();
    ProcessBuilder builder =
        new ProcessBuilder(program, "--defaults-file=" + optionFile)
            .redirectErrorStream(true)
            .redirectOutput(Redirect.appendTo(logFile.toFile()));
    return new MysqlProcess(
        ChildProcesses.startGuarded(builder), dataDirectory, logFile, logOffset);
  }

  /**
   * Waits until {@code endpoint} can log in. Crash recovery has no time limit, but a process that
   * uses no CPU time for 60 s counts as hung.
   */
  public void awaitReady(MysqlEndpoint endpoint) throws IOException, InterruptedException {
    Duration lastCpuTime = Duration.ZERO;
    long lastProgressNs = System.nanoTime();
    while (!process.waitFor(CONNECT_RETRY_INTERVAL.toMillis(), TimeUnit.MILLISECONDS)) {
      try (AdminSession session = new AdminSession(endpoint)) {
        checkIdentity(session, endpoint);
        BinlogNumbering.deletePlaceholder(dataDirectory);
        return;
      } catch (SQLException e) {
        Duration cpuTime = process.info().totalCpuDuration().orElse(lastCpuTime);
        if (!cpuTime.equals(lastCpuTime)) {
          lastCpuTime = cpuTime;
          lastProgressNs = System.nanoTime();
        }
        boolean isAccessDenied = "28000".equals(e.getSQLState());
        if (isAccessDenied || System.nanoTime() - lastProgressNs > STALL_TIMEOUT.toNanos()) {
          throw new IOException("cannot log in as " + endpoint + ": " + e.getMessage(), e);
        }
      }
    }
    throw new IOException(describeExit());
  }

  /** A cluster's nodes share their passwords, so a login alone does not identify the server. */
  private void checkIdentity(AdminSession session, MysqlEndpoint endpoint)
      throws IOException, SQLException {
    String uuid =
        session.execute(Duration.ofSeconds(5), "SELECT @@server_uuid AS id").get(0).get("id");
    Path uuidFile = dataDirectory.resolve("auto.cnf");
    if (Files.notExists(uuidFile) || !Files.readString(uuidFile).contains(uuid)) {
      throw new IOException("port " + endpoint.port() + " is in use by another MySQL server");
    }
    serverUuid = uuid;
  }

  /** Returns null until {@link #awaitReady} has returned. */
  public @Nullable String getServerUuid() {
    return serverUuid;
  }

  public long getPid() {
    return process.pid();
  }

  public boolean isAlive() {
    return process.isAlive();
  }

  /** Sends SIGKILL and waits for the process to end. */
  public void kill() {
    process.destroyForcibly().onExit().join();
  }

  /**
   * Shuts down cleanly, or with SIGKILL after {@code timeout}. No commit may be waiting for its
   * acknowledgment, because a clean shutdown confirms it.
   */
  public void shutDown(Duration timeout) throws InterruptedException {
    // Process.destroy also closes standard input, at which the guard sends SIGKILL.
    process.toHandle().destroy();
    try {
      process.waitFor(timeout.toMillis(), TimeUnit.MILLISECONDS);
    } finally {
      kill();
    }
  }

  /** Returns whether the process has ended by a failed assertion or a fatal signal of its own. */
  public boolean hasCrashed() {
    return !process.isAlive() && !NON_CRASH_EXIT_STATUSES.contains(process.exitValue());
  }

  /** Returns whether the process has crashed or has refused to start. */
  public boolean hasFailed() {
    return hasCrashed() || (!process.isAlive() && process.exitValue() == 1);
  }

  /** Returns whether the process has lacked memory, disk space, files, threads or its port. */
  public boolean hasLoggedResourceError() throws IOException {
    List<String> lines = readLogLines("");
    // An earlier error, such as that of one query, does not explain the end of the process.
    return lines.subList(Math.max(0, lines.size() - EXIT_LINE_COUNT), lines.size()).stream()
        .anyMatch(RESOURCE_ERROR.asPredicate());
  }

  /** Returns whether the time zone tables lack the {@code default_time_zone}. */
  public boolean hasLoggedUnknownTimeZone() throws IOException {
    return !readLogLines(UNKNOWN_TIME_ZONE_ERROR_CODE).isEmpty();
  }

  /** Returns whether InnoDB has read a page with a wrong checksum in this process. */
  public boolean hasLoggedPageCorruption() throws IOException {
    return !readLogLines(PAGE_CORRUPTION_ERROR_CODE).isEmpty();
  }

  /**
   * Returns whether a table had no valid file at the start: none, as after a rewound DISCARD, or
   * one with a damaged header.
   */
  public boolean hasLoggedMissingTablespace() throws IOException {
    return !readLogLines(MISSING_TABLESPACE_WARNING_CODE).isEmpty()
        || !readLogLines(INVALID_TABLESPACE_ERROR_CODE).isEmpty();
  }

  /** Returns whether a failed process ended before InnoDB had started, and not over an upgrade. */
  public boolean hasFailedToOpenDataFiles() throws IOException {
    return readLogLines(INNODB_STARTED_CODE).isEmpty()
        && readLogLines("[ERROR]").stream().noneMatch(UPGRADE_ERROR.asPredicate());
  }

  /** Returns the exit status and the first logged errors of a process that has ended. */
  public String describeExit() throws IOException {
    String errors = readLogLines("[ERROR]").stream().limit(3).collect(Collectors.joining(" "));
    return "mysqld exited with status " + process.exitValue() + " (" + logFile + ") " + errors;
  }

  /** Moves the log's content to {@code D.log.1} if it exceeds 8 MiB. Call it periodically. */
  public void rotateLog() throws IOException {
    if (rotateIfFull(logFile)) {
      logOffset = 0;
    }
  }

  /** Copies and truncates, because the server keeps appending to the file that it inherited. */
  private static boolean rotateIfFull(Path logFile) throws IOException {
    if (logFile.toFile().length() <= MAX_LOG_BYTES) {
      return false;
    }
    try {
      Files.copy(logFile, appendSuffix(logFile, ".1"), StandardCopyOption.REPLACE_EXISTING);
    } finally {
      Files.write(logFile, new byte[0]);
    }
    return true;
  }

  private List<String> readLogLines(String substring) throws IOException {
    try (InputStream log = Files.newInputStream(logFile)) {
      log.skipNBytes(Math.min(logOffset, Files.size(logFile)));
      return new String(log.readNBytes((int) MAX_LOG_BYTES), UTF_8)
          .lines()
          .filter(line -> line.contains(substring))
          .toList();
    }
  }

  private static Path appendSuffix(Path path, String suffix) {
    return Path.of(path.toAbsolutePath() + suffix);
  }
}

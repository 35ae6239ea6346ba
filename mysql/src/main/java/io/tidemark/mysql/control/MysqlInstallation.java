package io.tidemark.mysql.control;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.File;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** An installed MySQL 8.4, identified by the path of its {@code mysqld}. Immutable. */
public record MysqlInstallation(Path serverProgram) {
  /** The environment variable that names the installation's base directory. */
  public static final String HOME_VARIABLE = "TIDEMARK_MYSQL_HOME";

  private static final Logger LOGGER = LoggerFactory.getLogger(MysqlInstallation.class);
  private static final String PACKAGE_VERSION = "8.4.2";

  /** Finds MySQL 8.4 in {@value #HOME_VARIABLE}, on PATH or in the cache, or else installs it. */
  public static synchronized MysqlInstallation locate() throws IOException {
    Optional<String> home = getEnvironmentVariable(HOME_VARIABLE);
    if (home.isPresent()) {
      return findServer(Stream.of(Path.of(home.get(), "bin"), Path.of(home.get(), "sbin")))
          .orElseThrow(
              () ->
                  new IOException(
                      HOME_VARIABLE + "=" + home.get() + " lacks mysqld 8.4 or the mysql client"));
    }
    Optional<MysqlInstallation> onPath = findServer(listPathDirectories());
    return onPath.isPresent() ? onPath.get() : installIntoCache();
  }

  public Path getHomeDirectory() {
    return serverProgram.resolve("../..").normalize();
  }

  /** Returns the path of a client program such as {@code mysql} or {@code mysqlbinlog}. */
  public Path getProgram(String name) {
    return getHomeDirectory().resolve("bin").resolve(name);
  }

  private static Optional<MysqlInstallation> findServer(Stream<Path> directories)
      throws IOException {
    for (Path program : findPrograms(directories, "mysqld").toList()) {
      Process process = new ProcessBuilder(program.toString(), "--version").start();
      if (new String(process.getInputStream().readAllBytes(), UTF_8).contains("Ver 8.4.")) {
        MysqlInstallation installation = new MysqlInstallation(program.toRealPath());
        if (Files.isExecutable(installation.getProgram("mysql"))) {
          return Optional.of(installation);
        }
      }
    }
    return Optional.empty();
  }

  private static MysqlInstallation installIntoCache() throws IOException {
    String userHome = getEnvironmentVariable("HOME").orElse(System.getProperty("user.home"));
    Path cacheDirectory =
        Path.of(getEnvironmentVariable("XDG_CACHE_HOME").orElse(userHome + "/.cache"), "tidemark");
    Path prefix = Files.createDirectories(cacheDirectory).resolve("mysql-" + PACKAGE_VERSION);
    Path incompleteMarker = cacheDirectory.resolve("mysql-" + PACKAGE_VERSION + ".incomplete");
    Path program = prefix.resolve("bin/mysqld");
    try (FileChannel lock = FileChannel.open(cacheDirectory.resolve("lock"), CREATE, WRITE)) {
      lock.lock();
      if (!Files.isExecutable(program) || Files.exists(incompleteMarker)) {
        Files.writeString(incompleteMarker, "");
        DurableFiles.deleteRecursively(prefix);
        installPackages(prefix);
        Files.delete(incompleteMarker);
      }
    }
    return new MysqlInstallation(program);
  }

  private static void installPackages(Path prefix) throws IOException {
    Path installer =
        Stream.of("micromamba", "mamba", "conda")
            .flatMap(name -> findPrograms(listPathDirectories(), name))
            .findFirst()
            .orElseThrow(
                () ->
                    new IOException(
                        "MySQL 8.4 was not found, and none of micromamba, mamba and conda is on"
                            + " PATH to install it. Install micromamba (https://mamba.readthedocs.io"
                            + "/en/latest/installation/micromamba-installation.html), or set "
                            + HOME_VARIABLE
                            + " to a MySQL 8.4 installation."));
    LOGGER.info("Installing MySQL {} into {} with {}", PACKAGE_VERSION, prefix, installer);
    List<String> command = new ArrayList<>(List.of(installer.toString(), "create", "-y", "-q"));
    command.addAll(List.of("-p", prefix.toString(), "--override-channels", "-c", "conda-forge"));
    command.addAll(List.of("mysql-server=" + PACKAGE_VERSION, "mysql-client=" + PACKAGE_VERSION));
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    if (process.onExit().join().exitValue() != 0) {
      throw new IOException(String.join(" ", command) + " failed:\n" + output);
    }
  }

  private static Stream<Path> findPrograms(Stream<Path> directories, String name) {
    return directories.map(directory -> directory.resolve(name)).filter(Files::isExecutable);
  }

  private static Stream<Path> listPathDirectories() {
    return getEnvironmentVariable("PATH").stream()
        .flatMap(path -> Arrays.stream(path.split(File.pathSeparator)))
        .map(Path::of);
  }

  private static Optional<String> getEnvironmentVariable(String name) {
    return Optional.ofNullable(System.getenv(name)).filter(value -> !value.isEmpty());
  }
}

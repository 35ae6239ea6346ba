package io.tidemark.mysql.control;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A directory of conda-forge's MySQL packages, which several processes may share. Thread-safe.
 *
 * @param installer {@code micromamba}, {@code mamba} or {@code conda}, or null if there is none
 */
record MysqlPackageCache(Path directory, @Nullable Path installer) {
  /**
   * The newest package that neither loses rows nor crashes. See
   * journal/decisions/mysql-versions.md.
   */
  static final MysqlVersion DEFAULT_VERSION = new MysqlVersion(9, 3, 0);

  private static final Logger LOGGER = LoggerFactory.getLogger(MysqlPackageCache.class);
  private static final List<MysqlVersion> PACKAGE_VERSIONS =
      List.of(DEFAULT_VERSION, new MysqlVersion(8, 4, 2));

  /** Returns the newest complete installation, if any. */
  Optional<MysqlInstallation> findInstalled() {
    return PACKAGE_VERSIONS.stream()
        .filter(this::isInstalled)
        .findFirst()
        .map(this::getInstallation);
  }

  /** Returns the package of the series of {@code required}, and installs it if it is missing. */
  MysqlInstallation installSeries(MysqlVersion required) throws IOException {
    MysqlVersion version =
        PACKAGE_VERSIONS.stream()
            .filter(required::hasSameSeries)
            .findFirst()
            .orElseThrow(() -> createNotFound(required, "Put its mysqld on PATH"));
    if (!isInstalled(version)) {
      if (installer == null) {
        throw createNotFound(
            version,
            "None of micromamba, mamba and conda is on PATH to install it. Install micromamba"
                + " (https://mamba.readthedocs.io/en/latest/installation/micromamba-installation.html)");
      }
      installUnlessPresent(
          "mysql-" + version,
          List.of("mysql-server=" + version, "mysql-client=" + version),
          () -> isInstalled(version));
    }
    return getInstallation(version);
  }

  /** Returns the prefix of another package, and installs it if it is missing. */
  Path installPackage(String name, String version) throws IOException {
    String prefixName = name + "-" + version;
    Path prefix = directory.resolve(prefixName);
    installUnlessPresent(
        prefixName,
        List.of(name + "=" + version),
        () -> Files.exists(prefix) && Files.notExists(getIncompleteMarker(prefixName)));
    return prefix;
  }

  private void installUnlessPresent(
      String prefixName, List<String> packages, BooleanSupplier isPresent) throws IOException {
    Path lockFile = Files.createDirectories(directory).resolve("lock");
    // A file lock excludes only other processes.
    synchronized (MysqlPackageCache.class) {
      try (FileChannel lock = FileChannel.open(lockFile, CREATE, WRITE)) {
        lock.lock();
        if (!isPresent.getAsBoolean()) {
          Files.writeString(getIncompleteMarker(prefixName), "");
          runInstaller(packages, directory.resolve(prefixName));
          Files.delete(getIncompleteMarker(prefixName));
        }
      }
    }
  }

  private void runInstaller(List<String> packages, Path prefix) throws IOException {
    if (installer == null) {
      throw new IOException("Installing " + packages + " needs micromamba, mamba or conda on PATH");
    }
    LOGGER.info("Installing {} into {} with {}", packages, prefix, installer);
    DurableFiles.deleteRecursively(prefix);
    List<String> command = new ArrayList<>(List.of(installer.toString(), "create", "-y", "-q"));
    command.addAll(List.of("-p", prefix.toString(), "--override-channels", "-c", "conda-forge"));
    command.addAll(packages);
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    if (process.onExit().join().exitValue() != 0) {
      throw new IOException(String.join(" ", command) + " failed:\n" + output);
    }
  }

  private static IOException createNotFound(MysqlVersion version, String remedy) {
    return new IOException(
        "MySQL %s was not found. %s, or set %s to an installation of it."
            .formatted(version.getSeries(), remedy, MysqlInstallation.HOME_VARIABLE));
  }

  private boolean isInstalled(MysqlVersion version) {
    return Files.isExecutable(getInstallation(version).serverProgram())
        && Files.notExists(getIncompleteMarker("mysql-" + version));
  }

  private MysqlInstallation getInstallation(MysqlVersion version) {
    return new MysqlInstallation(directory.resolve("mysql-" + version + "/bin/mysqld"), version);
  }

  private Path getIncompleteMarker(String prefixName) {
    return directory.resolve(prefixName + ".incomplete");
  }
}

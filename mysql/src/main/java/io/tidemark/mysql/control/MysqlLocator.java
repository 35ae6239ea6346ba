package io.tidemark.mysql.control;

import static io.tidemark.mysql.control.MysqlInstallation.HOME_VARIABLE;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Chooses a MySQL installation: the one in {@value MysqlInstallation#HOME_VARIABLE}, one on PATH,
 * or one in the {@link MysqlPackageCache}, in that order. Only the variable can move existing data
 * to a newer series. Thread-safe.
 */
public final class MysqlLocator {
  /** The locator for the environment of this process. */
  public static final MysqlLocator SYSTEM = new MysqlLocator(System.getenv());

  private static final Logger LOGGER = LoggerFactory.getLogger(MysqlLocator.class);

  private final Map<String, String> environment;

  MysqlLocator(Map<String, String> environment) {
    this.environment = environment;
  }

  /** Returns a locator whose environment is overridden by {@code variables}. */
  public MysqlLocator withVariables(Map<String, String> variables) {
    Map<String, String> merged = new HashMap<>(environment);
    merged.putAll(variables);
    return new MysqlLocator(merged);
  }

  /** Returns the installation for a new shard. */
  public MysqlInstallation locateDefault() throws IOException {
    Optional<MysqlInstallation> found = findConfigured().or(() -> findOnPath(version -> true));
    return found.isPresent() ? found.get() : installDefault();
  }

  /** Returns the package of the default version, after installing it if the cache lacks it. */
  public MysqlInstallation installDefault() throws IOException {
    return openCache().installSeries(MysqlPackageCache.DEFAULT_VERSION);
  }

  /**
   * Returns the prefix of another conda-forge package in the cache, after installing it if needed.
   */
  public Path installPackage(String name, String version) throws IOException {
    return openCache().installPackage(name, version);
  }

  /** Returns a {@code mysql} client. It installs one only if no series is installed. */
  public Path locateClient() throws IOException {
    Optional<MysqlInstallation> found =
        findConfigured().or(() -> findOnPath(version -> true)).or(openCache()::findInstalled);
    return (found.isPresent() ? found.get() : installDefault()).getProgram("mysql");
  }

  /** Returns the installation that runs {@code dataDirectory}, which need not exist. */
  public MysqlInstallation locateForData(Path dataDirectory) throws IOException {
    Optional<MysqlVersion> dataVersion = MysqlVersion.readDataVersion(dataDirectory);
    return dataVersion.isPresent() ? locateForData(dataVersion.get()) : locateDefault();
  }

  /** Returns an installation of the series of {@code dataVersion}, or a configured newer one. */
  public MysqlInstallation locateForData(MysqlVersion dataVersion) throws IOException {
    Optional<MysqlInstallation> configured = findConfigured();
    if (configured.isPresent() && configured.get().version().hasOlderSeriesThan(dataVersion)) {
      throw createSeriesMismatch(configured.get(), dataVersion);
    }
    return configured.isPresent() ? configured.get() : locateSeries(dataVersion);
  }

  /** Returns the installation for an adoption or a restore, which never changes the series. */
  public MysqlInstallation locateForSource(MysqlVersion sourceVersion) throws IOException {
    MysqlInstallation installation = locateForData(sourceVersion);
    if (!installation.version().hasSameSeries(sourceVersion)) {
      throw createSeriesMismatch(installation, sourceVersion);
    }
    return installation;
  }

  /** Returns an installation of the series of {@code version}, also if another is configured. */
  public MysqlInstallation locateSeries(MysqlVersion version) throws IOException {
    Optional<MysqlInstallation> found =
        findConfigured()
            .filter(installation -> installation.version().hasSameSeries(version))
            .or(() -> findOnPath(version::hasSameSeries));
    return found.isPresent() ? found.get() : openCache().installSeries(version);
  }

  /** Returns the installation that the environment variable names. Throws if it is unusable. */
  public Optional<MysqlInstallation> findConfigured() throws IOException {
    String home = getVariable(HOME_VARIABLE).orElse(null);
    if (home == null) {
      return Optional.empty();
    }
    try {
      return Optional.of(
          MysqlInstallation.inspect(
              findPrograms(Stream.of(Path.of(home, "bin"), Path.of(home, "sbin")), "mysqld")
                  .findFirst()
                  .orElseThrow(() -> new IOException("it lacks bin/mysqld and sbin/mysqld"))));
    } catch (IOException e) {
      throw new IOException(HOME_VARIABLE + "=" + home + " is unusable: " + e.getMessage(), e);
    }
  }

  private static IOException createSeriesMismatch(
      MysqlInstallation configured, MysqlVersion dataVersion) {
    return new IOException(
        "%s=%s is MySQL %s, but the data is from MySQL %s; unset the variable or set it to MySQL %s"
            .formatted(
                HOME_VARIABLE,
                configured.getHomeDirectory(),
                configured.version(),
                dataVersion,
                dataVersion.getSeries()));
  }

  private Optional<MysqlInstallation> findOnPath(Predicate<MysqlVersion> isAcceptable) {
    for (Path program : findPrograms(listPathDirectories(), "mysqld").toList()) {
      try {
        MysqlInstallation installation = MysqlInstallation.inspect(program);
        if (isAcceptable.test(installation.version())) {
          return Optional.of(installation);
        }
      } catch (IOException e) {
        LOGGER.info("Ignoring {} on PATH: {}", program, e.getMessage());
      }
    }
    return Optional.empty();
  }

  private MysqlPackageCache openCache() {
    String userHome = getVariable("HOME").orElse(System.getProperty("user.home"));
    return new MysqlPackageCache(
        Path.of(getVariable("XDG_CACHE_HOME").orElse(userHome + "/.cache"), "tidemark"),
        Stream.of("micromamba", "mamba", "conda")
            .flatMap(name -> findPrograms(listPathDirectories(), name))
            .findFirst()
            .orElse(null));
  }

  private static Stream<Path> findPrograms(Stream<Path> directories, String name) {
    return directories.map(directory -> directory.resolve(name)).filter(Files::isExecutable);
  }

  private Stream<Path> listPathDirectories() {
    return getVariable("PATH").stream()
        .flatMap(path -> Arrays.stream(path.split(File.pathSeparator)))
        .map(Path::of);
  }

  private Optional<String> getVariable(String name) {
    return Optional.ofNullable(environment.get(name)).filter(value -> !value.isEmpty());
  }
}

package io.tidemark.mysql.control;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** An installed MySQL, identified by the path of its {@code mysqld}. Immutable. */
public record MysqlInstallation(Path serverProgram, MysqlVersion version) {
  /** The environment variable that names the installation's base directory. */
  public static final String HOME_VARIABLE = "TIDEMARK_MYSQL_HOME";

  private static final Logger LOGGER = LoggerFactory.getLogger(MysqlInstallation.class);
  private static final Pattern VERSION_OUTPUT =
      Pattern.compile(" Ver ([0-9]{1,2}\\.[0-9]{1,2}\\.[0-9]{1,2})\\b");

  /** Returns the installation for new data; see {@link MysqlLocator#locateDefault}. */
  public static MysqlInstallation locate() throws IOException {
    return MysqlLocator.SYSTEM.locateDefault();
  }

  /** Throws unless {@code serverProgram} and its {@code mysql} client have supported versions. */
  static MysqlInstallation inspect(Path serverProgram) throws IOException {
    var installation =
        new MysqlInstallation(serverProgram.toRealPath(), readSupportedVersion(serverProgram));
    // An older client rejects the options of ShutdownWatchdog, which would then kill the server.
    readSupportedVersion(installation.getProgram("mysql"));
    return installation;
  }

  /** Warns the operator if this version can lose rows. */
  public void logDefectWarning() {
    if (version.hasInPlaceRebuildBug()) {
      LOGGER.warn(
          "MySQL {} can lose rows in an in-place table rebuild. By default ALTER TABLE, CREATE INDEX"
              + " and OPTIMIZE TABLE therefore copy the table, which blocks writes to it. Use"
              + " ALGORITHM=INSTANT where MySQL supports it, and upgrade to MySQL {} as"
              + " docs/mysql-versions.md describes.",
          version,
          MysqlPackageCache.DEFAULT_VERSION);
    }
  }

  public Path getHomeDirectory() {
    return serverProgram.resolve("../..").normalize();
  }

  /** Returns the path of a client program such as {@code mysql} or {@code mysqlbinlog}. */
  public Path getProgram(String name) {
    return getHomeDirectory().resolve("bin").resolve(name);
  }

  private static MysqlVersion readSupportedVersion(Path program) throws IOException {
    Process process =
        new ProcessBuilder(program.toString(), "--no-defaults", "--version")
            .redirectErrorStream(true)
            .start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8).strip();
    Matcher matcher = VERSION_OUTPUT.matcher(output);
    MysqlVersion version = matcher.find() ? MysqlVersion.parse(matcher.group(1)) : null;
    if (version == null || !version.isSupported()) {
      throw new IOException(
          "%s must be MySQL %s, but --version prints: %s"
              .formatted(program, MysqlVersion.SUPPORTED_SERIES, output));
    }
    return version;
  }
}

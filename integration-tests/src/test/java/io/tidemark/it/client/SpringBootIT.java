package io.tidemark.it.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.it.support.CommandResult;
import io.tidemark.it.support.Launcher;
import io.tidemark.it.support.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs the applications' client jar over TLS beside the libraries that Spring Boot selects. */
@Tag("external-tools")
class SpringBootIT {
  private static final Path SOURCES =
      Launcher.PROJECT_DIRECTORY.resolve("integration-tests/src/test/resources/spring-boot");
  private static final Path CLIENT_JAR =
      Launcher.PROJECT_DIRECTORY.resolve(
          "client/target/tidemark-client-" + System.getProperty("tidemark.version") + ".jar");

  private static TestCluster cluster;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = TestCluster.builder().clientTls().start();
    cluster.executeSql(
        0,
        "CREATE DATABASE shop",
        "CREATE TABLE shop.orders (id INT PRIMARY KEY, status TEXT)",
        "INSERT INTO shop.orders VALUES (7, 'PAID')");
  }

  @AfterAll
  static void stopCluster() throws Exception {
    cluster.close();
  }

  @Test
  void containsOnlyClassesOfItsOwnPackages() throws Exception {
    try (ZipFile jar = new ZipFile(CLIENT_JAR.toFile())) {
      assertThat(jar.stream().map(ZipEntry::getName).filter(name -> name.endsWith(".class")))
          .isNotEmpty()
          .allMatch(name -> name.startsWith("io/tidemark/"));
    }
  }

  @ParameterizedTest
  @CsvSource({"3.5.16, 4.1", "4.2.0, 4.2"})
  void readsBackInsideAnApplication(String bootVersion, String nettySeries, @TempDir Path directory)
      throws Exception {
    Files.writeString(
        directory.resolve("pom.xml"),
        Files.readString(SOURCES.resolve("pom-template.xml")).replace("BOOT_VERSION", bootVersion));
    Launcher.runProcess(
            new ProcessBuilder("mvn", "-B", "dependency:build-classpath", "-Dmdep.outputFile=jars")
                .directory(directory.toFile()))
        .assertSuccess();

    CommandResult result =
        Launcher.runProcess(
            new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--class-path=" + Files.readString(directory.resolve("jars")) + ":" + CLIENT_JAR,
                SOURCES.resolve("example/OrderService.java").toString(),
                cluster.getClientConfigFile().toString()));

    assertThat(result.assertSuccess().stdout())
        .contains(
            "status PAID", "netty-common-" + nettySeries + ".", "epoll true", "BoringSSL true");
  }
}

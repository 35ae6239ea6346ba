package io.tidemark.it.operator;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.it.support.Launcher;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Checks the files of the release archive, and starts no cluster. */
class ReleaseContentsIT {
  private static final Pattern RELATIVE_LINK = Pattern.compile("]\\(([^)#:\\s]+)[)#]");
  private static final Pattern CODE = Pattern.compile("(?s)```.*?```|`[^`\n]*`");

  /** Its last two repositories spare the empty local repository the downloads. */
  private static final String SERVICE_POM =
      """
      <project>
        <modelVersion>4.0.0</modelVersion>
        <groupId>example</groupId><artifactId>service</artifactId><version>1</version>
        <dependencies>
          <dependency>
            <groupId>io.tidemark</groupId><artifactId>tidemark-client</artifactId>
            <version>%1$s</version>
          </dependency>
        </dependencies>
        <repositories>
          <repository>
            <id>tidemark</id><url>%2$s</url>
            <releases><checksumPolicy>fail</checksumPolicy></releases>
          </repository>
          <repository><id>cache</id><url>%3$s</url></repository>
        </repositories>
        <pluginRepositories>
          <pluginRepository><id>cache</id><url>%3$s</url></pluginRepository>
        </pluginRepositories>
      </project>
      """;

  @TempDir private static Path installationDirectory;
  private static Path homeDirectory;

  @BeforeAll
  static void extractArchive() throws Exception {
    homeDirectory = ReleaseArchive.extractInto(installationDirectory);
  }

  @Test
  void containsDeploymentFilesAndConnector() {
    assertThat(homeDirectory.resolve("conf/jvm.options")).isRegularFile();
    assertThat(homeDirectory.resolve("deploy/prometheus/alerts.yaml")).isRegularFile();
    assertThat(homeDirectory.resolve("kafka-connect/tidemark-kafka-connect"))
        .isDirectoryContaining("glob:**/tidemark-kafka-connect*.jar");
  }

  @Test
  void containsTheLibrariesThatACheckoutRuns() throws IOException {
    String classPath =
        Files.readString(Launcher.PROJECT_DIRECTORY.resolve("cli/target/classpath.txt"));

    assertThat(listFileNames(listFiles("lib", ".jar").stream()))
        .filteredOn(name -> !name.startsWith("tidemark-cli-"))
        .containsExactlyInAnyOrderElementsOf(
            listFileNames(Arrays.stream(classPath.split(":")).map(Path::of)));
  }

  @Test
  void containsNoTestCode() throws IOException {
    for (Path file : listFiles("", ".jar")) {
      try (ZipFile jar = new ZipFile(file.toFile())) {
        assertThat(jar.stream().map(ZipEntry::getName))
            .as("the entries of %s", file)
            .noneMatch(
                name -> name.matches("org/junit/.*|io/tidemark/(.*/)?(it|fault|testing)/.*"));
      }
    }
  }

  @Test
  void documentsLinkOnlyToFilesOfTheArchive() throws IOException {
    List<Path> documents = listFiles("", ".md");
    List<String> deadLinks = new ArrayList<>();
    for (Path document : documents) {
      Matcher link = RELATIVE_LINK.matcher(CODE.matcher(Files.readString(document)).replaceAll(""));
      while (link.find()) {
        if (!Files.exists(document.resolveSibling(link.group(1)))) {
          deadLinks.add(homeDirectory.relativize(document) + " -> " + link.group(1));
        }
      }
    }

    assertThat(documents).contains(homeDirectory.resolve("docs/operating.md"));
    assertThat(deadLinks).as("links to files that release.xml does not include").isEmpty();
  }

  @Test
  void versionNamesTheCommit() throws Exception {
    String expectedPattern = Pattern.quote(System.getProperty("tidemark.version"));
    if (Files.exists(Launcher.PROJECT_DIRECTORY.resolve(".git"))) {
      expectedPattern += "-\\d{12}-g\\p{XDigit}{8,}(-dirty)?";
    }

    assertThat(readVersion()).matches(expectedPattern);
  }

  @Test
  void serviceResolvesTheClientFromTheArchive(@TempDir Path directory) throws Exception {
    String version = readVersion();
    Files.writeString(
        directory.resolve("pom.xml"),
        SERVICE_POM.formatted(
            version,
            homeDirectory.resolve("maven").toUri(),
            Path.of(System.getProperty("localRepository")).toUri()));

    Launcher.runProcess(
            new ProcessBuilder(
                    "mvn",
                    "--batch-mode",
                    "-Dmaven.repo.local=" + directory.resolve("repository"),
                    "-Dmdep.outputFile=classpath.txt",
                    "org.apache.maven.plugins:maven-dependency-plugin:3.8.1:build-classpath")
                .directory(directory.toFile()))
        .assertSuccess();

    String[] jars = Files.readString(directory.resolve("classpath.txt")).split(":");
    assertThat(jars)
        .satisfiesExactly(
            jar -> assertThat(jar).endsWith("/tidemark-client-" + version + ".jar"),
            jar -> assertThat(jar).contains("/jspecify-"),
            jar -> assertThat(jar).contains("/slf4j-api-"));
    try (ZipFile jar = new ZipFile(jars[0])) {
      assertThat(jar.getEntry("io/tidemark/client/TidemarkClient.class")).isNotNull();
      assertThat(jar.getEntry("io/tidemark/shaded/io/netty/buffer/ByteBuf.class")).isNotNull();
    }
  }

  private static String readVersion() throws Exception {
    ProcessBuilder command =
        new ProcessBuilder(homeDirectory.resolve("bin/tidemark").toString(), "--version");
    return Launcher.runProcess(command).assertSuccess().stdout().replace("Tidemark", "").strip();
  }

  private static List<Path> listFiles(String directoryName, String suffix) throws IOException {
    try (Stream<Path> files = Files.walk(homeDirectory.resolve(directoryName))) {
      return files.filter(file -> file.toString().endsWith(suffix)).toList();
    }
  }

  private static List<String> listFileNames(Stream<Path> files) {
    return files.map(file -> file.getFileName().toString()).toList();
  }
}

package io.tidemark.server.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Public, like its records, because the binder uses only public constructors. */
public class SettingsBinderTest {
  /** A section with each kind of default and bound. */
  public record CacheSettings(
      @Setting(defaultValue = "1KiB", description = "An entry") long entryBytes,
      @Setting(
              defaultValue = "heap / 8",
              defaultMax = "1MiB",
              min = "entry_bytes * 2",
              description = "All entries")
          long maxBytes,
      @Setting(
              defaultValue = {"cores", "heap / 1TiB"},
              defaultMin = "2",
              description = "Threads")
          int threadCount,
      @Setting(defaultValue = "3s", min = "0s", max = "1h", description = "A load")
          Duration timeout) {}

  /** A root with a nested section. */
  public record RootSettings(
      CacheSettings cache,
      @Setting(defaultValue = "0.5", max = "1", description = "A share") double ratio) {}

  @TempDir private Path directory;

  @Test
  void keepsDefaultsOfAbsentKeys() throws IOException {
    assertThat(bindText(""))
        .isEqualTo(
            new RootSettings(new CacheSettings(1024, 1 << 20, 2, Duration.ofSeconds(3)), 0.5));
    assertThat(bindText("cache: {max_bytes: 1.5 GiB, timeout: 3m}\nratio: 1"))
        .isEqualTo(
            new RootSettings(new CacheSettings(1024, 3L << 29, 2, Duration.ofMinutes(3)), 1));
  }

  @Test
  void formatsReferenceFromDeclarations() {
    assertThat(SettingsBinder.formatReference(RootSettings.class))
        .endsWith(
            """
            | `cache.entry_bytes` | 1KiB | positive | An entry |
            | `cache.max_bytes` | heap / 8, at most 1MiB | at least entry_bytes * 2 | All entries |
            | `cache.thread_count` | min(cores, heap / 1TiB), at least 2 | positive | Threads |
            | `cache.timeout` | 3s | from 0s to 1h | A load |
            | `ratio` | 0.5 | positive and at most 1 | A share |
            """);
  }

  @Test
  void checksDefaultAgainstConfiguredBound() {
    assertThatThrownBy(() -> bindText("cache:\n  entry_bytes: 1MiB"))
        .hasMessageContaining(
            "settings.yaml:1: cache.max_bytes: must be at least entry_bytes * 2, but is 1048576");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      threads: 1                | cache.threads: unknown key; expected one of entry_bytes, max_bytes
      thread_count: 0           | cache.thread_count: must be positive, but is 0
      max_bytes: 2047           | cache.max_bytes: must be at least entry_bytes * 2, but is 2047
      timeout: 2h               | cache.timeout: must be from 0s to 1h, but is 2h
      timeout: 3M               | cache.timeout: the unit of '3M' is ambiguous
      timeout: 0.5 M            | cache.timeout: the unit of '0.5 M' is ambiguous
      thread_count: 4294967297  | cache.thread_count: '4294967297' is not a valid number
      thread_count: 1,000       | cache.thread_count: '1,000' is not a valid number
      timeout: 30               | cache.timeout: expected a duration such as 250ms
      timeout: -1s              | cache.timeout: expected a duration
      max_bytes: 64MB           | cache.max_bytes: expected a size such as 4096, 512KiB, 64MiB
      max_bytes: 99999999999TiB | cache.max_bytes: expected a size
      max_bytes: [1]            | cache.max_bytes: expected a single value
      """)
  void reportsKeyAndLine(String line, String expectedMessage) {
    assertThatThrownBy(() -> bindText("cache:\n  entry_bytes: 1k\n  " + line))
        .isInstanceOf(ConfigException.class)
        .hasMessageContaining("settings.yaml:3: " + expectedMessage);
  }

  private RootSettings bindText(String text) throws IOException {
    return SettingsBinder.bind(
        ConfigValue.load(Files.writeString(directory.resolve("settings.yaml"), text)),
        RootSettings.class);
  }
}

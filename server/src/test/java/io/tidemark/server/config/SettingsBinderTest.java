package io.tidemark.server.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Public, like its records, because the binder uses only public constructors. */
public class SettingsBinderTest {
  /** A section with validation. */
  public record CacheSettings(long maxBytes, int threadCount, Duration timeout, boolean enabled) {
    public CacheSettings {
      if (threadCount < 1) {
        throw new IllegalArgumentException("threadCount=" + threadCount + " must be positive");
      }
    }
  }

  /** A root with a nested section. */
  public record RootSettings(CacheSettings cache, double ratio, TimeUnit unit) {}

  private static final RootSettings DEFAULTS =
      new RootSettings(new CacheSettings(1, 2, Duration.ofSeconds(3), true), 0.5, TimeUnit.DAYS);

  @TempDir private Path directory;

  @Test
  void keepsDefaultsOfAbsentKeys() throws IOException {
    assertThat(bindText("")).isEqualTo(DEFAULTS);
    assertThat(bindText("cache: {max_bytes: 1.5 GiB, timeout: 250ms, enabled: False}\nunit: hours"))
        .isEqualTo(
            new RootSettings(
                new CacheSettings(3L << 29, 2, Duration.ofMillis(250), false),
                0.5,
                TimeUnit.HOURS));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      threads: 1                | cache.threads: unknown key; expected one of max_bytes, thread_count
      thread_count: 0           | cache.thread_count: thread_count=0 must be positive
      thread_count: 4294967297  | cache.thread_count: '4294967297' is not a valid number
      thread_count: 1,000       | cache.thread_count: '1,000' is not a valid number
      timeout: 30               | cache.timeout: expected a duration such as 250ms
      timeout: -1s              | cache.timeout: expected a duration
      max_bytes: 64MB           | cache.max_bytes: expected a size such as 4096, 512KiB, 64MiB
      max_bytes: 99999999999TiB | cache.max_bytes: expected a size
      max_bytes: [1]            | cache.max_bytes: expected a single value
      """)
  void reportsKeyAndLine(String line, String expectedMessage) {
    assertThatThrownBy(() -> bindText("cache:\n  enabled: true\n  " + line))
        .isInstanceOf(ConfigException.class)
        .hasMessageContaining("settings.yaml:3: " + expectedMessage);
  }

  private RootSettings bindText(String text) throws IOException {
    return SettingsBinder.bind(
        ConfigValue.load(Files.writeString(directory.resolve("settings.yaml"), text)), DEFAULTS);
  }
}

package io.tidemark.it.bench;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.it.support.Launcher;
import org.junit.jupiter.api.Test;

class DemoIT {
  @Test
  void showsStaleReadsOnlyWithoutTokens() throws Exception {
    assertThat(Launcher.runCommand("demo").assertSuccess().stdout())
        .containsPattern("raw binlog +[1-9]\\d* +[1-9]\\d* ")
        .containsPattern("Tidemark +[1-9]\\d* +0 ")
        .contains("took over", "PASS: 0 violations", "copies 3");
  }
}

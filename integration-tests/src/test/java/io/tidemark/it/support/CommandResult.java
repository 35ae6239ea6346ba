package io.tidemark.it.support;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.protocol.json.Json;
import java.io.IOException;

/** The outcome of one run of {@code bin/tidemark}. Immutable. */
public record CommandResult(int exitStatus, String stdout, String stderr) {
  /** Returns this result, or fails the test with the command's output. */
  public CommandResult assertSuccess() {
    assertThat(exitStatus).as("exit status; stderr:%n%s%nstdout:%n%s", stderr, stdout).isZero();
    return this;
  }

  /** Returns the stdout of a successful command as JSON. */
  public JsonNode parseJson() throws IOException {
    return Json.MAPPER.readTree(assertSuccess().stdout);
  }
}

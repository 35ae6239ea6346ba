package io.tidemark.server.restore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Instant;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RestoreTargetTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "2027-01-31T09:30Z",
        "2027-01-31 09:30:00 UTC",
        "2027-01-31 10:30:00+01",
        "2027-01-31T15:00:00+05:30",
        "2027-01-31 15:00:00 +0530",
        "2027-01-31T01:30:00.000-0800"
      })
  void parsesATimeWithAnOffset(String text) {
    assertThat(RestoreTarget.parse(text))
        .isEqualTo(new RestoreTarget.Time(Instant.parse("2027-01-31T09:30:00Z")));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "2027-01-31",
        "2027-01-31 09:30:00",
        "2027-01-31 09:30:00 CST",
        "2027-01-31 09:30:00 UTC+1",
        "2027-02-30T09:30:00Z",
        "1799600147"
      })
  void refusesAnAmbiguousOrInvalidTime(String text) {
    assertThatThrownBy(() -> RestoreTarget.parse(text)).hasMessageContaining("a time with a zone");
  }
}

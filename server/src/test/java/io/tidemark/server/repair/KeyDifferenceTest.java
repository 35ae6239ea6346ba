package io.tidemark.server.repair;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.mysql.compare.RowKey;
import java.util.List;
import java.util.Locale;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class KeyDifferenceTest {
  /**
   * A letter is a row, its capital has another generated value, and a repeated letter is a
   * duplicate.
   */
  @ParameterizedTest
  @CsvSource({
    "a, |, true",
    "a, a|b, true",
    "'', |b, true",
    "a, A|A, true",
    "aa, a|, true",
    "a, '', true",
    "a, b, false",
    "a, b|b, false",
    "a, |b, false",
    "'', b|b, false",
    "a, aa|aa, false"
  })
  void repairsOnlyWithASecondCopyOrWithoutLoss(
      String primary, String replicas, boolean isRepairable) {
    KeyDifference difference = createDifference(primary, replicas);
    int replicaCount = difference.rowsByReplica().size();

    assertThat(difference.isRepairable(createTrust(replicaCount, Set.of(), Set.of())))
        .isEqualTo(isRepairable);
    assertThat(difference.isRepairable(createTrust(replicaCount, Set.of("0", "1"), Set.of())))
        .isTrue();
  }

  @Test
  void aKnownCauseOnOneReplicaDoesNotDecideForTheOther() {
    assertThat(createDifference("a", "b|b").isRepairable(createTrust(2, Set.of("0"), Set.of())))
        .isFalse();
    assertThat(createDifference("a", "b|").isRepairable(createTrust(2, Set.of("0"), Set.of())))
        .isTrue();
  }

  @Test
  void keylessEventsFollowOnlyIfNoReplicaEqualsThePrimary() {
    assertThat(createDifference("a", "a|aa").findEventSourceId(true)).isNull();
    assertThat(createDifference("a", "aa|aa").findEventSourceId(true)).isEqualTo("0");
    assertThat(createDifference("a", "a|b").findEventSourceId(false)).isEqualTo("1");
  }

  @Test
  void twoQuarantinedCopiesDoNotOverwriteAnExactOne() {
    CopyTrust trust = createTrust(2, Set.of(), Set.of("0"));

    assertThat(createDifference("", "a|").isRepairable(trust)).isFalse();
    assertThat(createDifference("a", "|a").isRepairable(trust)).isFalse();
    assertThat(createDifference("a", "a|b").isRepairable(trust)).isTrue();
  }

  private static CopyTrust createTrust(
      int replicaCount, Set<String> overwritableIds, Set<String> protectedIds) {
    return new CopyTrust(
        List.of("0", "1").subList(0, replicaCount), overwritableIds, protectedIds, Set.of());
  }

  private static KeyDifference createDifference(String primary, String replicas) {
    NavigableMap<String, List<KeyDifference.RowVersion>> rowsByReplica = new TreeMap<>();
    for (String rows : replicas.split("\\|", -1)) {
      rowsByReplica.put(Integer.toString(rowsByReplica.size()), parseRows(rows));
    }
    return new KeyDifference("0", new RowKey(List.of("1")), parseRows(primary), rowsByReplica);
  }

  private static List<KeyDifference.RowVersion> parseRows(String letters) {
    return letters
        .chars()
        .mapToObj(Character::toString)
        .map(letter -> new KeyDifference.RowVersion(letter, letter.toLowerCase(Locale.ROOT), 1, 1))
        .toList();
  }
}

package io.tidemark.mysql.gtid;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.Set;
import java.util.UUID;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.Combinators;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GtidSetTest {
  private static final UUID SERVER = UUID.fromString("f0000000-0000-0000-0000-00000000000a");

  @Provide
  Arbitrary<Set<Gtid>> generateGtids() {
    return Combinators.combine(
            Arbitraries.of(SERVER, new UUID(1, -1)),
            Arbitraries.of("", "tag"),
            Arbitraries.oneOf(
                Arbitraries.longs().between(1, 12),
                Arbitraries.longs().between(Gtid.MAX_NUMBER - 2, Gtid.MAX_NUMBER)))
        .as(Gtid::new)
        .set()
        .ofMaxSize(30);
  }

  @Property(seed = "1", tries = 500)
  void operationsMatchAHashSet(
      @ForAll("generateGtids") Set<Gtid> left, @ForAll("generateGtids") Set<Gtid> right) {
    Set<Gtid> union = new HashSet<>(left);
    union.addAll(right);
    Set<Gtid> difference = new HashSet<>(left);
    difference.removeAll(right);
    GtidSet set = createSet(left);

    assertThat(set.countGtids()).isEqualTo(left.size());
    assertThat(set.union(createSet(right))).isEqualTo(createSet(union));
    assertThat(set.subtract(createSet(right))).isEqualTo(createSet(difference));
    assertThat(set.containsAll(createSet(right))).isEqualTo(left.containsAll(right));
    assertThat(right).allMatch(gtid -> set.contains(gtid) == left.contains(gtid));
  }

  @Property(seed = "2", tries = 200)
  void textAndBinaryFormsRoundTrip(@ForAll("generateGtids") Set<Gtid> gtids) {
    GtidSet set = createSet(gtids);
    byte[] encoded = set.encode();

    assertThat(GtidSet.parse(set.toString())).isEqualTo(set).hasSameHashCodeAs(set);
    assertThat(GtidSet.decode(ByteBuffer.wrap(encoded))).isEqualTo(set);
    assertThat(gtids).allMatch(gtid -> Gtid.parse(gtid.toString()).equals(gtid));
    assertThatIllegalArgumentException()
        .isThrownBy(() -> GtidSet.decode(ByteBuffer.wrap(encoded, 0, encoded.length - 1)));
  }

  @Test
  void normalizesOrderCaseWhitespaceAndOverlaps() {
    assertThat(GtidSet.parse(SERVER + ":7:1-3:TAG:2,\n" + SERVER + ": 2-5 "))
        .hasToString(SERVER + ":1-5:7:tag:2");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"", ":", ":0", ":-1", ":5-3", ":tag", ":1'", ":9223372036854775807", "0:1"})
  void rejectsMalformedText(String suffix) {
    assertThatIllegalArgumentException().isThrownBy(() -> GtidSet.parse(SERVER + suffix));
    assertThatIllegalArgumentException().isThrownBy(() -> Gtid.parse(SERVER + suffix));
  }

  private static GtidSet createSet(Set<Gtid> gtids) {
    return gtids.stream().reduce(GtidSet.EMPTY, GtidSet::with, GtidSet::union);
  }
}

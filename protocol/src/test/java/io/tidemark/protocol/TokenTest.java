package io.tidemark.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.Combinators;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;

class TokenTest {
  @Provide
  Arbitrary<Token> tokens() {
    return Combinators.combine(
            Arbitraries.of(7L, -7L),
            Arbitraries.of(0, Token.MAX_SHARD),
            Arbitraries.longs().greaterOrEqual(0),
            Arbitraries.integers().greaterOrEqual(0))
        .as(Token::new);
  }

  @Property(seed = "1")
  void textRoundTripsAndIsUrlSafe(@ForAll("tokens") Token token, @ForAll byte[] scanState) {
    SnapshotCursor cursor = new SnapshotCursor(token, scanState);
    assertThat(StartPosition.parse(token.toString())).isEqualTo(StartPosition.after(token));
    assertThat(StartPosition.parse(cursor.toString())).isEqualTo(StartPosition.after(cursor));
    assertThat(token.toString() + cursor).matches("[a-z0-9]+");
  }

  @Property(seed = "2")
  void stringOrderEqualsCommitOrder(@ForAll("tokens") Token first, @ForAll("tokens") Token second) {
    assertThat(Integer.signum(first.toString().compareTo(second.toString())))
        .isEqualTo(Integer.signum(first.compareTo(second)));
  }

  @Property(seed = "3", tries = 30)
  void rejectsEveryTruncationAndChangedCharacter(@ForAll("tokens") Token token) {
    String text = token.toString();
    for (int index = 0; index < text.length(); index++) {
      assertInvalid(text.substring(0, index));
      char replacement = text.charAt(index) == '0' ? '1' : '0';
      assertInvalid(text.substring(0, index) + replacement + text.substring(index + 1));
    }
    assertInvalid(text + "00");
  }

  @Property(seed = "4")
  void rejectsArbitraryText(@ForAll String text) {
    assertInvalid("t1" + text);
    assertInvalid("c1" + text);
  }

  private static void assertInvalid(String text) {
    assertThatThrownBy(() -> StartPosition.parse(text))
        .hasFieldOrPropertyWithValue("code", ErrorCode.INVALID_TOKEN);
  }
}

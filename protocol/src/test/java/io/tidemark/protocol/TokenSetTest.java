package io.tidemark.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;

class TokenSetTest {
  private static final Token EARLY = Token.endOf(1, 3, 10);
  private static final Token LATE = Token.endOf(1, 3, 11);
  private static final Token OTHER = Token.endOf(1, 12, 5);

  @Test
  void joinedHeadersKeepTheLatestTokenOfEachShard() {
    TokenSet tokens = TokenSet.parse(TokenSet.of(OTHER, LATE) + " , 3 = " + EARLY + ",");

    assertThat(tokens).hasToString("3=" + LATE + ",12=" + OTHER);
    assertThat(tokens.with(EARLY)).isEqualTo(tokens);
    assertThat(tokens.findToken(4)).isNull();
    assertThat(TokenSet.parse(null)).isEqualTo(TokenSet.parse(" ")).isEqualTo(TokenSet.EMPTY);
  }

  @Test
  void malformedHeaderIsRefused() {
    for (String text : List.of("4=" + LATE, LATE.toString(), "3=", "3=x", ",".repeat(70_000))) {
      assertThatThrownBy(() -> TokenSet.parse(text)).isInstanceOf(TidemarkException.class);
    }
  }
}

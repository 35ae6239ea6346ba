package io.tidemark.server.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.tidemark.protocol.Token;
import io.tidemark.protocol.TokenSet;
import io.tidemark.protocol.row.TableName;
import java.util.List;
import org.junit.jupiter.api.Test;

class ColumnListTest {
  private static final List<String> PATTERNS = List.of("shop.orders(id,status)", "shop.items");
  private static final String TOKENS = TokenSet.of(Token.endOf(1, 0, 5)).toString();

  @Test
  void listAcceptsSpacesAndQuotedNames() {
    assertThat(ColumnList.parse("shop.`a(b)` ( id , `x,``y)` ) "))
        .isEqualTo(new ColumnList(new TableName("shop", "a(b)"), List.of("id", "x,`y)")));
    assertThat(ColumnList.parse("shop.`a(b)`")).isNull();
  }

  @Test
  void malformedOrOverlappingListIsRefused() {
    for (String patterns :
        List.of(
            "s.t()",
            "s.t(a",
            "s.t(a,)",
            "s.t(a b)",
            "s.t(a)x",
            "s.*(a)",
            "t(a)",
            "s.t(a);*",
            "s.t(a);s.*",
            "s.t(a);s.t",
            "s.t(a);s.t(b)")) {
      assertThatIllegalArgumentException()
          .as(patterns)
          .isThrownBy(() -> ApiKeyRecord.parseColumnLists(List.of(patterns.split(";", -1))));
    }
  }

  @Test
  void recordThatHasLostItsGrantTokensAuthenticatesNobody() {
    var keys = new ApiKeys("consumer", "administrator");
    String hash = ApiKeys.hashColumnListKey("secret");
    assertThat(hash).isNotEqualTo(ApiKeys.hashKey("secret"));
    keys.setServiceKeys(List.of(new ApiKeyRecord("dispatch", hash, PATTERNS, TOKENS)));
    assertThat(keys.authenticate("secret")).matches(Principal::hasColumnLists);

    keys.setServiceKeys(List.of(new ApiKeyRecord("dispatch", hash, PATTERNS)));
    assertThat(keys.authenticate("secret")).isNull();
  }

  @Test
  void storedPatternWithParenthesesStillNamesOneTable() {
    Principal principal =
        new ApiKeyRecord("old", ApiKeys.hashKey("secret"), PATTERNS).toPrincipal(() -> true);

    assertThat(principal.canRead(new TableName("shop", "orders(id,status)"))).isTrue();
    assertThat(principal.canRead(new TableName("shop", "orders"))).isFalse();
  }
}

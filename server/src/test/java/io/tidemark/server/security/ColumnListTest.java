package io.tidemark.server.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.tidemark.protocol.json.Json;
import io.tidemark.protocol.row.TableName;
import java.util.List;
import org.junit.jupiter.api.Test;

class ColumnListTest {
  private static final List<String> PATTERNS = List.of("shop.orders(id,status)", "shop.items");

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
          .isThrownBy(
              () -> ApiKeyRecord.create("dispatch", "secret", List.of(patterns.split(";", -1))));
    }
  }

  @Test
  void earlierReleaseParsesTheRecordAndAuthenticatesNobodyWithIt() {
    String pattern = "shop.orders(id" + ",column".repeat(100) + ")";
    ApiKeyRecord record = ApiKeyRecord.create("dispatch", "secret", List.of("shop.items", pattern));
    assertThat(record.formatPatterns()).containsExactly("shop.items", pattern);
    assertThat(record.sha256()).isNotEqualTo(ApiKeys.hashKey("secret"));
    var keys = new ApiKeys("consumer", "administrator");
    keys.setServiceKeys(List.of(Json.fromBytes(Json.toBytes(record), ApiKeyRecord.class)));
    assertThat(keys.authenticate("secret")).matches(Principal::hasColumnLists);

    // The fields that such a release reads, and stores if it copies the record.
    keys.setServiceKeys(List.of(new ApiKeyRecord(record.name(), record.sha256(), record.tables())));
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

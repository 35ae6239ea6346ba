package io.tidemark.it.selection;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.client.Subscription;
import io.tidemark.protocol.Selection;
import io.tidemark.protocol.StartPosition;
import io.tidemark.protocol.TableSelection;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.row.Key;
import io.tidemark.protocol.row.TableSchema;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Filters on ENUM and SET columns, directly and through a gateway. */
@Timeout(300)
class SelectionLabelIT extends SelectionFixture {
  @Test
  void streamFailsAfterDdlThatRespellsASelectedEnumLabel() throws Exception {
    cluster.executeSql(0, "CREATE TABLE shop.labels (id INT PRIMARY KEY, status ENUM('PAID'))");
    StartPosition start = StartPosition.after(cluster.getCommitToken(client, 0));
    cluster.executeSql(
        0,
        "INSERT shop.labels VALUES (1, 1)",
        "ALTER TABLE shop.labels MODIFY status ENUM('paid')",
        "INSERT shop.labels VALUES (2, 1)");
    Token end = cluster.getCommitToken(client, 0);

    String selection = "[{\"table\":\"shop.labels\",\"where\":{\"status\":\"PAID\"}}]";
    for (int index = 0; index < 2; index++) {
      List<JsonNode> events = new ArrayList<>();
      Subscription stream = subscribe(index, selection, start);
      assertThatThrownBy(() -> readJsonUntil(stream, end, events))
          .hasMessageContaining("column 'status': expected one of [paid], got 'PAID'");
      assertThat(events).extracting(event -> event.path("op").asText()).containsExactly("c", "ddl");
    }
  }

  @Test
  void valueThatIsNoLabelIsRefusedAtTheStart() throws Exception {
    cluster.executeSql(
        0,
        "CREATE TABLE shop.flags (id INT PRIMARY KEY, status ENUM('PAID', 'it''s', 'a\\\\b', 'é'),"
            + " c ENUM('😀'), tags SET('a', 'b', 'c'))");
    StartPosition start = StartPosition.after(cluster.getCommitToken(client, 0));
    cluster.executeSql(0, "INSERT shop.flags VALUES (1,2,1,'c,a'), (2,3,1,''), (3,4,1,'b')");
    Token end = cluster.getCommitToken(client, 0);

    var table = TableSelection.of("shop.flags");
    var valid =
        table.where("status", "it's", "a\\b", "é").where("tags", "a,c", "").where("c", "😀");
    for (int index = 0; index < 2; index++) {
      Selection.of(valid).bindTo(selectClient(index).describeTable(0, table.getTable()).join());
      assertThat(readJsonUntil(subscribe(index, "[" + valid + "]", start), end)).hasSize(2);
      for (var invalid : List.of(table.where("status", "PAYED"), table.where("tags", "c,a"))) {
        var stream = subscribe(index, Selection.of(invalid).toString(), StartPosition.latest());
        assertThatThrownBy(() -> readJsonUntil(stream, end)).hasMessageContaining("invalid value");
      }
    }
  }

  @Test
  void addedLabelIsAcceptedAlthoughTheTableWasCached() throws Exception {
    cluster.executeSql(
        0,
        "CREATE TABLE shop.states (id INT PRIMARY KEY, status ENUM('NEW'))",
        "INSERT shop.states VALUES (1, 'NEW')");
    TableSelection table = TableSelection.of("shop.states").where("status", "PAID");
    Token before = cluster.getCommitToken(client, 0);
    for (int index = 0; index < 2; index++) {
      TableSchema schema =
          selectClient(index).readRow(before, "shop.states", Key.of(1)).getSchema();
      assertThatThrownBy(() -> table.bindTo(schema)).hasMessageContaining("one of [NEW]");
    }

    cluster.executeSql(0, "ALTER TABLE shop.states MODIFY status ENUM('NEW', 'PAID')");
    StartPosition start = StartPosition.after(cluster.getCommitToken(client, 0));
    cluster.executeSql(0, "UPDATE shop.states SET status = 'PAID'");
    Token end = cluster.getCommitToken(client, 0);
    for (int index = 0; index < 2; index++) {
      table.bindTo(selectClient(index).readRow(end, "shop.states", Key.of(1)).getSchema());
      assertThat(readJsonUntil(subscribe(index, "[" + table + "]", start), end)).hasSize(1);
    }
  }
}

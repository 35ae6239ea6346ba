package io.tidemark.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tidemark.protocol.row.Column;
import io.tidemark.protocol.row.ColumnType;
import io.tidemark.protocol.row.Projection;
import io.tidemark.protocol.row.Row;
import io.tidemark.protocol.row.TableName;
import io.tidemark.protocol.row.TableSchema;
import io.tidemark.protocol.wire.FrameType;
import io.tidemark.protocol.wire.Frames;
import io.tidemark.protocol.wire.Message;
import io.tidemark.protocol.wire.MessageCodec;
import java.time.LocalDate;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SelectionTest {
  private static final TableName TABLE = new TableName("shop", "t");

  @Test
  void equalSelectionsHaveOneText() {
    Selection parsed =
        parseSelection(
            "[{'columns':['b','a','b'], 'where':{'y':[2.50,true,null,'é\\''], 'x':[10]}, 'table':'shop.t'}, {'table':'crm.*'}]");

    assertThat(parsed)
        .isEqualTo(
            Selection.of(
                TableSelection.of("crm.*"),
                TableSelection.of(TABLE)
                    .where("x", 10)
                    .where("y", 1, null, 2.5, "é\"")
                    .columns("a", "b")))
        .hasToString(
            "[{'table':'crm.*'},{'table':'shop.t','where':{'x':10,'y':['é\\'',1,2.5,null]},'columns':['a','b']}]"
                .replace('\'', '"'));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          ``                                              | must be a JSON array
          {'table':'a.b'}                                 | must be a JSON array
          []                                              | one or more tables
          [{'table':'a.b'}                                | not valid JSON
          [{'table':'a.b'}] 1                             | content after
          ['a.b']                                         | only objects
          [{'where':{'x':1}}]                             | without the field 'table'
          [{'table':'b'}]                                 | database.table
          [{'table':'a.b','filter':1}]                    | unknown field 'filter'
          [{'table':'a.b','where':{},'where':{}}]         | repeats the field 'where'
          [{'table':'a.b','where':{'x':1,'X':2}}]         | column 'X'
          [{'table':'a.b','where':{'x':[]}}]              | column 'x'
          [{'table':'a.b','where':{'x':{'gt':1}}}]        | column 'x'
          [{'table':'a.b','where':{'x':1e9999999999}}]    | column 'x'
          [{'table':'a.b','where':{'x':{'base64':'!'}}}]  | invalid base64 for column 'x'
          [{'table':'a.b','where':{'x':{'base64':'','y':1}}}] | column 'x'
          [{'table':'a.b','where':{'x':{'base64':          | not valid JSON
          [{'table':'a.b','where':'x=1'}]                 | an object for 'where'
          [{'table':'a.b','columns':[]}]                  | 'columns' needs one or more
          [{'table':'a.b','changed':'x'}]                 | 'changed'
          [{'table':'a.b','columns':['']}]                | 0 characters
          [{'table':'a.*','columns':['x']}]               | not a whole database
          [{'table':'a.b'},{'table':'a.b','where':{'x':1}}] | two different elements for table a.b
          """)
  void refusesInvalidJsonByName(String json, String message) {
    assertThatThrownBy(() -> parseSelection(json))
        .hasFieldOrPropertyWithValue("code", ErrorCode.INVALID_REQUEST)
        .hasMessageContainingAll("'select'", message);
  }

  @Test
  void refusesOversizedJsonBeforeItsEnd() {
    assertThatThrownBy(() -> parseSelection("[{'table':'a.b','where':{'x':[" + "1,".repeat(20_000)))
        .hasFieldOrPropertyWithValue("code", ErrorCode.REQUEST_TOO_LARGE);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          INT       | 0 | 7                      | 7.0                    | 8                      | 7.5
          BIGINT    | 0 | 18446744073709551615   | '18446744073709551615' | 18446744073709551614   | 'x'
          TINYINT   | 0 | 1                      | true                   | false                  | ''
          DECIMAL   | 2 | 2.50                   | 2.5                    | 2.501                  | 1e70
          FLOAT     | 0 | 0.1                    | 0.1                    | 0.10000001             | 'x'
          DOUBLE    | 0 | 1e100                  | 1e100                  | 1e99                   | 1e400
          VARCHAR   | 0 | PAID                   | 'PAID'                 | 'paid'                 | 7
          VARBINARY | 0 | ab                     | {'base64':'YWI'}       | {'base64':'YWM='}      | 'YWI='
          TEXT      | 0 | YWI=                   | 'YWI='                 | 'ab'                   | {'base64':'YWI='}
          DOUBLE    | 0 | -0.0                   | 0                      | 1e-300                 | {'base64':'MA=='}
          DATETIME  | 3 | 2027-01-31 09:00:00.5  | '2027-01-31T09:00:00.50' | '2027-01-31 09:00:00' | '2027-01-31'
          """)
  void comparesValuesExactlyByTheColumnType(
      ColumnType type, int scale, String stored, String equal, String unequal, String invalid) {
    var schema =
        new TableSchema(TABLE, List.of(new Column("v", type, true, true, 0, scale)), List.of());
    Row row = Row.of(schema, stored);

    assertThat(matchesRow(row, equal)).isTrue();
    assertThat(matchesRow(row, unequal)).isFalse();
    assertThat(matchesRow(row, "null")).isFalse();
    assertThat(matchesRow(Row.of(schema, (Object) null), "[null," + unequal + "]")).isTrue();
    assertThatThrownBy(() -> matchesRow(row, invalid))
        .hasFieldOrPropertyWithValue("code", ErrorCode.INVALID_REQUEST)
        .hasMessageContaining("column 'v'");
  }

  @Test
  void convertsJavaValuesToTheirJsonForm() {
    assertThat(
            TableSelection.of(TABLE)
                .where("a", new byte[] {97, 98})
                .where("b", LocalDate.of(2027, 1, 2))
                .where("c", (Object) null))
        .hasToString(
            "{'table':'shop.t','where':{'a':{'base64':'YWI='},'b':'2027-01-02','c':null}}"
                .replace('\'', '"'));
    assertThatThrownBy(() -> TableSelection.of(TABLE).where("a", Double.NaN))
        .hasMessageContaining("column 'a'");
  }

  @Test
  void projectionKeepsItsKeyOnTheWireAndHasAnotherFingerprint() {
    var schema =
        new TableSchema(
            TABLE,
            List.of(Column.of("id", ColumnType.INT), Column.of("v", ColumnType.TEXT)),
            List.of(0),
            true);
    TableSchema projected = Projection.of(schema, List.of("V")).getSchema();

    var received =
        (Message.Schema)
            MessageCodec.readMessage(encodeMessage(new Message.Schema(projected, true, false)));
    assertThat(received.schema()).isEqualTo(projected).isNotEqualTo(schema);
    assertThat(received.schema().getPrimaryKeyNames()).containsExactly("id");
    assertThat(received.schema().getColumns()).extracting(Column::name).containsExactly("v");
    assertThat(received.schema().hasCommonKeyCollations()).isTrue();
    assertThat(Projection.of(schema, List.of("v", "id")).getSchema()).isEqualTo(schema);
  }

  @Test
  void subscriptionWithASelectionHasAFrameTypeOfItsOwn() {
    Selection selection = Selection.of(TableSelection.of(TABLE).columns("v"));
    var message =
        new Message.Subscribe(1, 2, StartPosition.latest(), List.of(TABLE), false, 3, selection);

    ByteBuf frame = encodeMessage(message);
    assertThat(Frames.getType(frame, 0)).isEqualTo(FrameType.SUBSCRIBE_SELECTION);
    assertThat(MessageCodec.readMessage(frame)).isEqualTo(message);
  }

  private static ByteBuf encodeMessage(Message message) {
    ByteBuf frame = Unpooled.buffer();
    MessageCodec.writeMessage(frame, message);
    return frame;
  }

  private static boolean matchesRow(Row row, String json) {
    return parseSelection("[{'table':'shop.t','where':{'v':" + json + "}}]")
        .bindTo(row.getSchema())
        .predicate()
        .acceptsEvent(
            ChangeEvent.forSnapshot(Token.endOf(1, 0, 1), row, TransactionInfo.forSnapshot(0)));
  }

  private static Selection parseSelection(String singleQuotedJson) {
    return Selection.parse(singleQuotedJson.replace('\'', '"'));
  }
}

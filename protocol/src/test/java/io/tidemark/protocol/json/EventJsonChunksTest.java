package io.tidemark.protocol.json;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.ChangeEvent;
import io.tidemark.protocol.Operation;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.TransactionInfo;
import io.tidemark.protocol.row.Column;
import io.tidemark.protocol.row.ColumnType;
import io.tidemark.protocol.row.Key;
import io.tidemark.protocol.row.Row;
import io.tidemark.protocol.row.TableName;
import io.tidemark.protocol.row.TableSchema;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class EventJsonChunksTest {
  private static final TableSchema SCHEMA =
      new TableSchema(
          new TableName("shop", "files"),
          List.of(
              Column.of("id", ColumnType.BIGINT),
              Column.of("text", ColumnType.TEXT),
              Column.of("data", ColumnType.BLOB)),
          List.of(0));
  private static final List<String> CHARACTERS =
      List.of("a", "\"", "\\", "\n", "\u0001", "é", "€", "😀");

  @Property(tries = 60, seed = "1")
  void boundedChunksEqualTheWholeEncoding(@ForAll long seed, @ForAll Int64Format int64Format)
      throws IOException {
    Random random = new Random(seed);
    var event =
        new ChangeEvent(
            new Token(1, 0, 9, 0),
            Operation.UPDATE,
            SCHEMA.getTable(),
            SCHEMA,
            Key.of(7),
            random.nextBoolean() ? null : createRow(random),
            createRow(random),
            null,
            new TransactionInfo("uuid:9", 1000, 1));
    var expected = new ByteArrayOutputStream();
    try (var writer = new EventJsonWriter(expected, int64Format)) {
      writer.writeEvent(event, null);
    }

    var actual = new ByteArrayOutputStream();
    for (var chunks = new EventJsonChunks(event, null, int64Format); chunks.hasNext(); ) {
      byte[] chunk = chunks.next();
      assertThat(chunk.length).isBetween(1, 256 << 10);
      actual.writeBytes(chunk);
    }
    assertThat(Arrays.mismatch(actual.toByteArray(), expected.toByteArray())).isEqualTo(-1);
  }

  private static Row createRow(Random random) {
    byte[] data = new byte[random.nextInt(100_000)];
    random.nextBytes(data);
    String text =
        random
            .ints(random.nextInt(80_000), 0, CHARACTERS.size())
            .mapToObj(CHARACTERS::get)
            .collect(Collectors.joining());
    return Row.of(SCHEMA, 7, text, data);
  }
}

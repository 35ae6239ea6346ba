package io.tidemark.mysql.binlog;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class QueryEventTest {
  private static final int EVENT_OFFSET = 3;

  @ParameterizedTest
  @CsvSource({
    "0, 0, BEGIN, true",
    "300, 192, BEGIN, true",
    "0, 0, DROP TABLE BEGIN, false",
    "0, 4, XA 'a, false",
    "0, 4, ROLLBACK, false",
    "0, 4, '', false"
  })
  void recognizesOnlyTheWholeStatementBegin(
      int statusBytes, int databaseBytes, String statement, boolean expected) {
    int bodyOffset = EVENT_OFFSET + BinlogEvent.HEADER_BYTES;
    ByteBuffer buffer = ByteBuffer.allocate(1000).order(ByteOrder.LITTLE_ENDIAN);
    buffer.position(bodyOffset).putLong(0).put((byte) databaseBytes).putShort((short) 0);
    buffer.putShort((short) statusBytes).put(new byte[statusBytes + databaseBytes + 1]);
    buffer.put(statement.getBytes(UTF_8));
    var event = new BinlogEvent(buffer.array(), EVENT_OFFSET, buffer.position() - bodyOffset);

    assertThat(QueryEvent.isBegin(event)).isEqualTo(expected);
  }
}

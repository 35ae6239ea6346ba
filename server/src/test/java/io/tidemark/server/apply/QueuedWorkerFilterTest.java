package io.tidemark.server.apply;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.mysql.binlog.BinlogEvent;
import io.tidemark.mysql.binlog.EventType;
import io.tidemark.mysql.binlog.rewrite.BinlogEventSink;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class QueuedWorkerFilterTest implements BinlogEventSink {
  private static final byte[] BODY = {7, 7, 7, 7, 7, 7, 7, 7};

  private final ByteArrayOutputStream output = new ByteArrayOutputStream();
  private final List<Integer> types = new ArrayList<>();
  private final BinlogEventSink filter = new QueuedWorkerFilter(this);

  @ParameterizedTest
  @ValueSource(ints = {0, 3, 6, 7, 8})
  void clearsOnlyTheFlagOfTableMaps(int splitOffset) throws IOException {
    writeBegin();
    for (int type : new int[] {EventType.TABLE_MAP, EventType.XID}) {
      filter.beginEvent(createHeader(type), BODY.length);
      filter.writeBody(BODY, 0, splitOffset);
      filter.writeBody(BODY, splitOffset, BODY.length - splitOffset);
      filter.endEvent();
    }
    assertThat(types).containsExactly(EventType.QUERY, EventType.TABLE_MAP, EventType.XID);
    assertThat(output.toByteArray())
        .containsExactly(7, 7, 7, 7, 7, 7, 5, 7, 7, 7, 7, 7, 7, 7, 7, 7);
  }

  @Test
  void endsATransactionWithoutChangesByCommit() throws IOException {
    writeBegin();
    filter.writeEvent(createHeader(EventType.XID), BODY);
    assertThat(types).containsExactly(EventType.QUERY, EventType.QUERY);
    assertThat(output.toByteArray()).isEqualTo(BinlogEventSink.encodeQueryBody("COMMIT"));
  }

  private void writeBegin() throws IOException {
    filter.writeQuery(createHeader(EventType.QUERY), "BEGIN");
    output.reset();
  }

  private static byte[] createHeader(int type) {
    byte[] header = new byte[BinlogEvent.HEADER_BYTES];
    header[BinlogEvent.TYPE_OFFSET] = (byte) type;
    return header;
  }

  @Override
  public void beginEvent(byte[] header, int bodyLength) {
    types.add((int) header[BinlogEvent.TYPE_OFFSET]);
  }

  @Override
  public void writeBody(byte[] bytes, int offset, int length) {
    output.write(bytes, offset, length);
  }

  @Override
  public void endEvent() {}
}

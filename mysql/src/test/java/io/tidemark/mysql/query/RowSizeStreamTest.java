package io.tidemark.mysql.query;

import static io.tidemark.mysql.query.RowSizeStream.MAX_PACKET_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RowSizeStreamTest {
  private static final int LAST_VALUE_BYTES = MAX_PACKET_BYTES + 100;

  /** Some of the first lengths put the last value's length field across a packet boundary. */
  @ParameterizedTest
  @ValueSource(ints = {70_000, MAX_PACKET_BYTES - 114, MAX_PACKET_BYTES - 8, MAX_PACKET_BYTES - 5})
  void reportsRowSizeBeforeTheLastValueArrives(int firstValueBytes) throws IOException {
    int rowBytes = 4 + firstValueBytes + 1 + 9 + LAST_VALUE_BYTES;
    ByteBuffer row = ByteBuffer.allocate(rowBytes).order(ByteOrder.LITTLE_ENDIAN);
    row.putInt(0xFD | (firstValueBytes << 8)).position(4 + firstValueBytes);
    row.put((byte) 0xFB).put((byte) 0xFE).putLong(LAST_VALUE_BYTES);
    ByteBuffer packets = ByteBuffer.allocate(rowBytes + 32).order(ByteOrder.LITTLE_ENDIAN);
    writeMessage(packets, row.array());
    writeMessage(packets, new byte[] {(byte) 0xFE, -1, -1, -1, -1, -1, -1});
    List<Long> sizes = new ArrayList<>();

    try (InputStream stream =
        new RowSizeStream(
            new ByteArrayInputStream(packets.array(), 0, packets.position()), sizes::add)) {
      stream.skipNBytes(rowBytes - LAST_VALUE_BYTES + 8L);
      assertThat(sizes).endsWith((long) rowBytes);
      stream.transferTo(OutputStream.nullOutputStream());
      assertThat(sizes).endsWith((long) rowBytes, 7L);
    }
  }

  private static void writeMessage(ByteBuffer packets, byte[] message) {
    for (int offset = 0; offset <= message.length; offset += MAX_PACKET_BYTES) {
      int length = Math.min(MAX_PACKET_BYTES, message.length - offset);
      packets.putInt(length | 0x80000000).put(message, offset, length);
    }
  }
}

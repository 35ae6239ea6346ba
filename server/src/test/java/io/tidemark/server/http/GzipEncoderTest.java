package io.tidemark.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufInputStream;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.Random;
import java.util.zip.GZIPInputStream;
import java.util.zip.Inflater;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class GzipEncoderTest {
  private static final int HEADER_BYTES = 10;

  private final GzipEncoder encoder =
      new GzipEncoder(GzipEncoder.createCompressor(64, new SimpleMeterRegistry()));

  @Test
  void eachChunkDecodesAtOnceAndAllFormOneGzipMember() throws Exception {
    Random random = new Random(1);
    var expected = new ByteArrayOutputStream();
    ByteBuf body = Unpooled.buffer();
    Inflater inflater = new Inflater(/* nowrap= */ true);
    for (int count = 0; count < 200; count++) {
      byte[] chunk = new byte[1 + random.nextInt(1 << random.nextInt(17))];
      int alphabetSize = random.nextInt(4) == 0 ? 256 : 4;
      for (int index = 0; index < chunk.length; index++) {
        chunk[index] = (byte) random.nextInt(alphabetSize);
      }
      expected.write(chunk);

      ByteBuf encoded =
          encoder.encodeChunk(UnpooledByteBufAllocator.DEFAULT, Unpooled.wrappedBuffer(chunk));

      body.writeBytes(encoded, 0, encoded.readableBytes());
      inflater.setInput(ByteBufUtil.getBytes(encoded.skipBytes(count == 0 ? HEADER_BYTES : 0)));
      encoded.release();
      byte[] decoded = new byte[chunk.length + 1];
      assertThat(inflater.inflate(decoded)).isEqualTo(chunk.length);
    }
    inflater.end();

    assertThat(body.readableBytes()).isLessThan(expected.size() * 2 / 3);
    assertThat(decodeBody(body.writeBytes(encoder.createTrailer())))
        .isEqualTo(expected.toByteArray());
  }

  @Test
  void bodyWithoutChunksIsValid() throws IOException {
    assertThat(decodeBody(encoder.createTrailer())).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "true | gzip",
        "true | deflate, GZip , br",
        "true | br;q=1.0, gzip;q=0.001",
        "false | gzip;q=0",
        "false | br, gzip ; Q=0.00 , identity",
        "false | identity",
        "false | gzipped",
        "false | ,"
      })
  void followsAcceptEncoding(boolean expected, String headerValue) {
    assertThat(GzipEncoder.isAccepted(List.of(headerValue))).isEqualTo(expected);
  }

  private static byte[] decodeBody(ByteBuf body) throws IOException {
    try (var input = new GZIPInputStream(new ByteBufInputStream(body))) {
      return input.readAllBytes();
    }
  }
}

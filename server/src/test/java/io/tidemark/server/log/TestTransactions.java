package io.tidemark.server.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.mysql.binlog.BinlogEvent;
import io.tidemark.mysql.binlog.BinlogTransaction;
import io.tidemark.mysql.binlog.EventType;
import io.tidemark.mysql.binlog.TransactionKind;
import io.tidemark.mysql.binlog.TransactionMetadata;
import io.tidemark.mysql.catalog.Catalog;
import io.tidemark.mysql.gtid.Gtid;
import io.tidemark.mysql.gtid.GtidSet;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.zip.CRC32;
import org.jspecify.annotations.Nullable;

/** Creates transactions whose bytes follow from their GTID number, and verifies logs of them. */
public final class TestTransactions {
  public static final UUID SERVER_UUID = new UUID(1, 2);
  public static final Genesis GENESIS =
      new Genesis(42, GtidSet.parse(new UUID(3, 4) + ":1-5"), true, Catalog.EMPTY);

  private TestTransactions() {}

  public static BinlogTransaction createTransaction(long number, int sizeBytes) {
    return createTransaction(number, sizeBytes, TransactionKind.ROWS, null);
  }

  /** The commit time is {@code number} seconds after the epoch. */
  public static BinlogTransaction createTransaction(
      long number, int sizeBytes, TransactionKind kind, @Nullable String xid) {
    byte[] bytes = new byte[sizeBytes];
    new SplittableRandom(number).nextBytes(bytes);
    if (kind == TransactionKind.XA_PREPARE) {
      // The log verifies the events of a preserved prepare, so these bytes are one valid event.
      ByteBuffer event = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
      event.put(BinlogEvent.TYPE_OFFSET, (byte) 0).putInt(BinlogEvent.LENGTH_OFFSET, sizeBytes);
      CRC32 crc = new CRC32();
      crc.update(bytes, 0, sizeBytes - BinlogEvent.CHECKSUM_BYTES);
      event.putInt(sizeBytes - BinlogEvent.CHECKSUM_BYTES, (int) crc.getValue());
    }
    Gtid gtid = new Gtid(SERVER_UUID, number);
    return new BinlogTransaction(
        new TransactionMetadata(gtid, kind, xid, number * 1_000_000, sizeBytes), bytes);
  }

  /** Returns transaction 1 as one query event, without attributes. */
  public static BinlogTransaction createDdl(String sql) {
    int headerBytes = 19;
    // The fixed fields, a status variable with three collations, and an empty database name.
    byte[] prefix = HexFormat.of().parseHex("00".repeat(11) + "0700" + "04ff00ff00ff00" + "00");
    int sizeBytes = headerBytes + prefix.length + sql.length() + BinlogEvent.CHECKSUM_BYTES;
    ByteBuffer event = ByteBuffer.allocate(sizeBytes).order(ByteOrder.LITTLE_ENDIAN);
    event.put(BinlogEvent.TYPE_OFFSET, (byte) EventType.QUERY);
    event.putInt(BinlogEvent.LENGTH_OFFSET, sizeBytes);
    event.position(headerBytes).put(prefix).put(sql.getBytes(StandardCharsets.US_ASCII));
    var checksum = new CRC32();
    checksum.update(event.array(), 0, event.position());
    event.putInt((int) checksum.getValue());
    return new BinlogTransaction(
        createTransaction(1, sizeBytes, TransactionKind.DDL, null).info(), event.array());
  }

  public static void verifyContent(LoggedTransaction transaction) throws IOException {
    TransactionMetadata info = transaction.getInfo();
    BinlogTransaction expected =
        createTransaction(info.gtid().number(), (int) info.sizeBytes(), info.kind(), info.xid());
    assertThat(info).isEqualTo(expected.info());
    try (InputStream input = transaction.openStream()) {
      assertThat(Arrays.mismatch(input.readAllBytes(), expected.bytes())).isEqualTo(-1);
    }
  }

  /** Verifies each retained transaction, and returns the GTID numbers in log order. */
  public static List<Long> readNumbers(CommittedLog log) throws IOException {
    List<Long> numbers = new ArrayList<>();
    long firstPosition = log.getFirstPosition();
    LogCursor cursor = log.openCursor(firstPosition - 1);
    for (LoggedTransaction next = cursor.poll(); next != null; next = cursor.poll()) {
      assertThat(next.getPosition()).isEqualTo(firstPosition + numbers.size());
      verifyContent(next);
      numbers.add(next.getGtid().number());
    }
    return numbers;
  }
}

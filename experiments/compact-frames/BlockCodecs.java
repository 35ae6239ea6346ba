package io.tidemark.testkit.workload;

import com.github.luben.zstd.*;
import io.airlift.compress.zstd.*;
import io.netty.buffer.*;
import io.tidemark.protocol.*;
import io.tidemark.protocol.row.*;
import io.tidemark.protocol.wire.*;
import java.lang.management.ManagementFactory;
import java.util.*;
import java.util.zip.*;
import net.jpountz.lz4.*;

/** Prints the bytes and CPU time per event of each codec, for blocks of the benchmark's updates. */
public final class BlockCodecs {
  interface Transform { int apply(byte[] input, byte[] output, int rawLength) throws Exception; }
  record Codec(String name, Transform compress, Transform decompress) {}

  public static void main(String[] arguments) throws Exception {
    var context = new ZstdCompressCtx().setLevel(1).setChecksum(false);
    var nativeContext = new ZstdDecompressCtx();
    var javaDecompressor = new ZstdDecompressor();
    var lz4 = LZ4Factory.safeInstance();
    var inflater = new Inflater(true);
    Transform zstd = (in, out, n) -> context.compressByteArray(out, 0, out.length, in, 0, in.length);
    List<Codec> codecs = new ArrayList<>(List.of(
        new Codec("zstd-1 native", zstd, (in, out, n) -> nativeContext.decompressByteArray(out, 0, n, in, 0, in.length)),
        new Codec("zstd-1 Java", zstd, (in, out, n) -> javaDecompressor.decompress(in, 0, in.length, out, 0, n)),
        new Codec("lz4 Java", (in, out, n) -> lz4.fastCompressor().compress(in, out), (in, out, n) -> lz4.safeDecompressor().decompress(in, out))));
    for (int level : new int[] {1, 4}) {
      var deflater = new Deflater(level, true);
      codecs.add(new Codec("deflate-" + level,
          (in, out, n) -> { deflater.reset(); deflater.setInput(in); deflater.finish(); return deflater.deflate(out); },
          (in, out, n) -> { inflater.reset(); inflater.setInput(in); return inflater.inflate(out, 0, n); }));
    }
    for (boolean isWide : new boolean[] {false, true}) {
      for (int eventCount : new int[] {1, 3, 7, 16, 36, 100}) {
        if (isWide && eventCount > 7) break;
        List<byte[]> blocks = createBlocks(eventCount, isWide);
        System.out.printf("%d events of %d B:", eventCount, blocks.stream().mapToInt(b -> b.length).sum() / blocks.size() / eventCount);
        for (Codec codec : codecs) {
          byte[] output = new byte[1 << 20];
          List<byte[]> compressed = new ArrayList<>();
          for (byte[] block : blocks) compressed.add(Arrays.copyOf(output, codec.compress.apply(block, output, 0)));
          int total = blocks.size() * eventCount;
          System.out.printf(" | %s %d B, %d / %d ns", codec.name, compressed.stream().mapToInt(b -> b.length).sum() / total,
              measureNs(codec.compress, blocks, blocks, output, 3) / total, measureNs(codec.decompress, compressed, blocks, output, 25) / total);
        }
        System.out.println();
      }
    }
  }

  static long measureNs(Transform transform, List<byte[]> inputs, List<byte[]> raw, byte[] output, int repeats) throws Exception {
    long best = Long.MAX_VALUE;
    for (int repeat = 0; repeat < repeats; repeat++) {
      long start = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
      for (int index = 0; index < inputs.size(); index++) transform.apply(inputs.get(index), output, raw.get(index).length);
      best = Math.min(best, ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - start);
    }
    return best;
  }

  static List<byte[]> createBlocks(int eventCount, boolean isWide) {
    List<Column> columns = new ArrayList<>();
    for (int index = 0; index < 12; index++) columns.add(Column.of("c" + index, index < 6 ? ColumnType.BIGINT : ColumnType.TEXT));
    var schema = new TableSchema(new TableName("shop", "orders"), columns, List.of(0));
    var table = new WorkloadTable(BenchSchema.ORDERS, isWide ? Set.of(Traffic.JSON) : Set.of());
    Random random = new Random(1);
    List<byte[]> blocks = new ArrayList<>();
    long position = 500_000;
    while (blocks.size() < 2000 / eventCount) {
      ByteBuf block = Unpooled.buffer();
      for (int count = 0; count < eventCount; count++, position++) {
        long id = random.nextInt(200_000);
        List<Object> text = table.generateValues(id);
        String created = "2027-01-10 12:40:%02d.%06d".formatted(id / 20_000, id / 1000 * 4567 % 1_000_000);
        Object note = isWide ? text.get(1) : text.get(3);
        Row before = Row.of(schema, id, position - random.nextInt(100_000), 1_799_000_000_000_000L + random.nextInt(60_000_000), 3, 2001, 1, "confirmed", "USD", created, text.get(isWide ? 2 : 1), text.get(isWide ? 3 : 2), note);
        Row after = Row.of(schema, id, position, 1_799_000_000_000_000L + position * 686, 4, 2002, 1, "confirmed", "USD", created, text.get(isWide ? 2 : 1), text.get(isWide ? 3 : 2), note);
        var transaction = new TransactionInfo("3e11fa47-71ca-11e1-9e33-c80aa9429562:" + position, 1_799_000_000_000L + position, 1);
        CompactEventCodec.writeEvent(block, new ChangeEvent(new Token(1, 0, position, 0), Operation.UPDATE, schema.getTable(), schema, after.getKey(), before, after, null, transaction));
      }
      blocks.add(ByteBufUtil.getBytes(block));
    }
    return blocks;
  }
}

import static java.nio.file.StandardOpenOption.DSYNC;
import static java.nio.file.StandardOpenOption.WRITE;

import com.sun.nio.file.ExtendedOpenOption;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;

/** Times ways to append 900 bytes durably; see journal/decisions/raft-hand-offs.md. Run it with java. */
public final class AppendCost {
  private static final int RECORD_BYTES = 900;
  private static final int RECORD_COUNT = 4000;
  private static final int BLOCK_BYTES = 4096;

  public static void main(String[] arguments) throws IOException {
    measureAppends("growing file", 0, false);
    measureAppends("1 MiB zeros", 1 << 20, false);
    measureAppends("16 KiB zeros", 16 << 10, false);
    measureAppends("O_DIRECT", 1 << 20, true);
  }

  private static void measureAppends(String label, int zeroWriteBytes, boolean isDirect)
      throws IOException {
    Path file = Files.createTempFile("append-cost", null);
    ByteBuffer buffer = ByteBuffer.allocateDirect(2 << 20).alignedSlice(BLOCK_BYTES);
    try (FileChannel channel =
        isDirect
            ? FileChannel.open(file, WRITE, DSYNC, ExtendedOpenOption.DIRECT)
            : FileChannel.open(file, WRITE)) {
      while (zeroWriteBytes > 0 && channel.size() < 4 << 20) {
        channel.write(buffer.slice(0, zeroWriteBytes));
      }
      channel.force(true);
      long[] latenciesNs = new long[RECORD_COUNT];
      long startCpuNs = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
      for (int index = 0; index < RECORD_COUNT; index++) {
        int offset = index * RECORD_BYTES;
        long startNs = System.nanoTime();
        if (isDirect) {
          int blockOffset = offset & -BLOCK_BYTES;
          int endOffset = (offset + RECORD_BYTES + BLOCK_BYTES - 1) & -BLOCK_BYTES;
          channel.write(buffer.slice(0, endOffset - blockOffset), blockOffset);
        } else {
          channel.write(buffer.slice(0, RECORD_BYTES), offset);
          channel.force(false);
        }
        latenciesNs[index] = System.nanoTime() - startNs;
      }
      long cpuNs = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startCpuNs;
      Arrays.sort(latenciesNs);
      System.out.printf(
          "%s: p50 %d us, CPU %d us%n",
          label, latenciesNs[RECORD_COUNT / 2] / 1000, cpuNs / RECORD_COUNT / 1000);
    } finally {
      Files.delete(file);
    }
  }
}

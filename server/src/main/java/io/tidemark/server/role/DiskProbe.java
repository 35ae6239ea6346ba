package io.tidemark.server.role;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.DSYNC;
import static java.nio.file.StandardOpenOption.WRITE;

import io.tidemark.protocol.task.GuardedScheduler;
import io.tidemark.server.consensus.Consensus;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;

/** Tests the disks of a shard's nodes for a {@link DiskStallDetector}. Thread-safe. */
public final class DiskProbe implements DiskStallDetector.Disks, AutoCloseable {
  private static final String SERVICE_NAME = "disk_probe";
  private static final Duration REQUEST_TIMEOUT = Duration.ofMillis(500);

  /** The index of the completed writes among the fields of a block device's {@code stat} file. */
  private static final int WRITE_COUNT_INDEX = 4;

  private final Consensus consensus;
  private final Path probeFile;
  private final Path statisticsFile;
  private final GuardedScheduler executor = new GuardedScheduler("disk-probe", 1);
  private CompletableFuture<Void> lastWrite = CompletableFuture.completedFuture(null);

  public DiskProbe(Path dataDirectory, Consensus consensus) throws IOException {
    this.consensus = consensus;
    probeFile = dataDirectory.resolve("disk-probe");
    long device = (Long) Files.getAttribute(dataDirectory, "unix:dev");
    long major = (device >> 8) & 0xFFF;
    long minor = (device & 0xFF) | ((device >> 12) & 0xF_FF00);
    statisticsFile = Path.of("/sys/dev/block", major + ":" + minor, "stat");
    consensus.registerService(
        SERVICE_NAME, (peerId, request) -> probeLocalDisk().thenApply(unused -> new byte[0]));
  }

  @Override
  public OptionalLong readWriteCount() {
    try {
      String[] fields = Files.readString(statisticsFile).strip().split(" +", -1);
      return OptionalLong.of(Long.parseLong(fields[WRITE_COUNT_INDEX]));
    } catch (IOException e) {
      return OptionalLong.empty();
    }
  }

  @Override
  public synchronized CompletableFuture<Void> probeLocalDisk() {
    if (lastWrite.isDone()) {
      lastWrite = CompletableFuture.runAsync(this::writeProbeFile, executor);
    }
    return lastWrite;
  }

  @Override
  public CompletableFuture<Void> probePeerDisks() {
    return CompletableFuture.allOf(
        consensus.getMembers().peers().stream()
            .map(
                peer ->
                    consensus.sendRequest(
                        peer.nodeId(), SERVICE_NAME, new byte[0], REQUEST_TIMEOUT))
            .toArray(CompletableFuture[]::new));
  }

  @Override
  public void close() {
    executor.shutdown();
  }

  private void writeProbeFile() {
    try {
      Files.write(probeFile, new byte[1], CREATE, WRITE, DSYNC);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}

package io.tidemark.it.injection;

import io.tidemark.mysql.control.DurableFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.Arrays;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An ext4 file system in an image file, which can be filled, stalled or lose power. It requires
 * root. Not thread-safe, except {@link #close}.
 */
public final class LoopDisk implements AutoCloseable {
  private final Path directory;
  private final Path imageFile;
  private final Path mountPoint;

  /** Exists only inside the image, so a command on it can never reach the host's file system. */
  private final Path controlDirectory;

  private LoopDisk(Path directory) {
    this.directory = directory;
    imageFile = directory.resolve("image");
    mountPoint = directory.resolve("mount");
    controlDirectory = mountPoint.resolve("lost+found");
  }

  /** Creates and mounts a sparse image of {@code sizeMib} in a new temporary directory. */
  public static LoopDisk create(int sizeMib) throws IOException {
    LoopDisk disk = new LoopDisk(Files.createTempDirectory("tidemark-disk-"));
    Runtime.getRuntime().addShutdownHook(new Thread(disk::close));
    Files.createDirectory(disk.mountPoint);
    runCommand("mkfs.ext4", "-q", "-m", 0, disk.imageFile, sizeMib + "M");
    disk.mountImage();
    Files.createDirectory(disk.getDataDirectory());
    return disk;
  }

  /** Returns a directory on this disk. */
  public Path getDataDirectory() {
    return mountPoint.resolve("data");
  }

  /** Allocates all free space. */
  public void fillSpace() throws IOException {
    // ext4 keeps the blocks that it allocated before it ran out of space.
    tryCommand("fallocate", "-l", Files.size(imageFile), controlDirectory.resolve("filler"));
    long freeBytes = Files.getFileStore(controlDirectory).getUsableSpace();
    if (freeBytes > 1 << 20) {
      throw new IOException(mountPoint + " still has " + freeBytes + " bytes free");
    }
  }

  /** Undoes {@link #fillSpace}. */
  public void releaseSpace() throws IOException {
    Files.delete(controlDirectory.resolve("filler"));
  }

  /** Blocks every write for {@code duration}. */
  public void stallWrites(Duration duration) throws IOException, InterruptedException {
    runCommand("fsfreeze", "--freeze", controlDirectory);
    try {
      Thread.sleep(duration.toMillis());
    } finally {
      runCommand("fsfreeze", "--unfreeze", controlDirectory);
    }
  }

  /** Discards every write that has not reached the image. No process may have a file open. */
  public void dropUnsyncedWrites() throws IOException {
    Path survivingImage = directory.resolve("surviving-image");
    runCommand("cp", "--sparse=always", imageFile, survivingImage);
    runCommand("umount", mountPoint);
    Files.move(survivingImage, imageFile, StandardCopyOption.REPLACE_EXISTING);
    mountImage();
  }

  @Override
  public synchronized void close() {
    try {
      if (Files.exists(controlDirectory)) {
        tryCommand("fsfreeze", "--unfreeze", controlDirectory);
        runCommand("umount", "--lazy", mountPoint);
      }
      DurableFiles.deleteRecursively(directory);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The long commit interval leaves it to fsync to make metadata durable. */
  private void mountImage() throws IOException {
    runCommand("mount", "-o", "loop,commit=600", imageFile, mountPoint);
  }

  private static void runCommand(Object... arguments) throws IOException {
    String error = tryCommand(arguments);
    if (error != null) {
      throw new IOException(Arrays.toString(arguments) + " failed: " + error);
    }
  }

  /** Returns null if the command succeeds, and otherwise its output. */
  private static @Nullable String tryCommand(Object... arguments) throws IOException {
    Process process =
        new ProcessBuilder(Stream.of(arguments).map(String::valueOf).toList())
            .redirectErrorStream(true)
            .start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    return process.onExit().join().exitValue() == 0 ? null : output;
  }
}

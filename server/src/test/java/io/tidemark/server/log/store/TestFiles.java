package io.tidemark.server.log.store;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.util.List;

/** Lists and damages the files of a log. */
public final class TestFiles {
  private TestFiles() {}

  public static List<Path> listFiles(Path directory, String suffix) throws IOException {
    return LogFiles.listFileNumbers(directory, suffix).stream()
        .map(number -> directory.resolve(LogFiles.formatFileName(number, suffix)))
        .toList();
  }

  public static List<Path> listSegments(Path directory) throws IOException {
    return listFiles(directory, Segment.SUFFIX);
  }

  public static void invertByte(Path file, long offset) throws IOException {
    try (RandomAccessFile content = new RandomAccessFile(file.toFile(), "rw")) {
      content.seek(offset);
      int value = content.read();
      content.seek(offset);
      content.write(~value);
    }
  }
}

package io.tidemark.server.capture;

import io.tidemark.mysql.binlog.BinlogEvent;
import io.tidemark.mysql.binlog.EventStream;
import io.tidemark.mysql.binlog.EventType;
import io.tidemark.mysql.binlog.GtidEvent;
import io.tidemark.mysql.gtid.Gtid;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.function.Predicate;

/**
 * Opens the binlog files that hold a recovery point's transactions. A rotation waits for all
 * commits but those of prepared XA transactions, which can thus be in earlier files. Stateless.
 */
final class RecoveryPointBinlog {
  private static final String NAME_PREFIX = "binlog.";

  private RecoveryPointBinlog() {}

  /**
   * Returns the files up to {@code lastName} as one, from the last file whose first GTID satisfies
   * {@code isEarlyEnough}, or else from the oldest one.
   */
  static InputStream openFiles(Path dataDirectory, String lastName, Predicate<Gtid> isEarlyEnough)
      throws IOException {
    long lastNumber = Long.parseLong(lastName.substring(NAME_PREFIX.length()));
    long firstNumber = lastNumber;
    while (Files.exists(getFile(dataDirectory, firstNumber - 1))
        && !matchesFirstGtid(getFile(dataDirectory, firstNumber), isEarlyEnough)) {
      firstNumber--;
    }
    InputStream input = Files.newInputStream(getFile(dataDirectory, firstNumber));
    try {
      for (long number = firstNumber + 1; number <= lastNumber; number++) {
        InputStream nextInput = Files.newInputStream(getFile(dataDirectory, number));
        input = new SequenceInputStream(input, nextInput);
        nextInput.skipNBytes(BinlogEvent.FIRST_EVENT_OFFSET);
      }
    } catch (IOException e) {
      input.close();
      throw e;
    }
    return new BufferedInputStream(input);
  }

  private static boolean matchesFirstGtid(Path file, Predicate<Gtid> predicate) throws IOException {
    try (InputStream input = new BufferedInputStream(Files.newInputStream(file));
        EventStream events = new EventStream(input)) {
      input.skipNBytes(BinlogEvent.FIRST_EVENT_OFFSET);
      while (events.readHeader()) {
        if (EventType.isGtid(events.getType())) {
          return predicate.test(GtidEvent.parse(events.readEvent()).gtid());
        }
        events.finishEvent();
      }
      return false;
    }
  }

  private static Path getFile(Path dataDirectory, long number) {
    return dataDirectory.resolve(NAME_PREFIX + String.format(Locale.ROOT, "%06d", number));
  }
}

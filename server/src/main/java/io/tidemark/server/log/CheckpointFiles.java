package io.tidemark.server.log;

import io.tidemark.mysql.binlog.BinlogFormatException;
import io.tidemark.mysql.binlog.EventStream;
import io.tidemark.mysql.control.DurableFiles;
import io.tidemark.server.log.store.LogFiles;
import io.tidemark.server.log.store.UnsupportedFormatException;
import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The checkpoint files, and the copies of XA prepares that outlive their segments. Thread-safe. */
final class CheckpointFiles {
  private static final Logger LOGGER = LoggerFactory.getLogger(CheckpointFiles.class);
  private static final String CHECKPOINT_SUFFIX = ".checkpoint";
  private static final String PREPARED_SUFFIX = ".prepared";
  private static final Pattern FILE_NAME = Pattern.compile("\\d+\\.(checkpoint|prepared)");

  private final Path directory;

  CheckpointFiles(Path directory) {
    this.directory = directory;
  }

  /** Returns the initial checkpoint and all intact saved ones, ascending, without snapshots. */
  List<Checkpoint> loadCheckpoints() throws IOException {
    CheckpointCodec codec = new CheckpointCodec();
    List<Checkpoint> checkpoints = new ArrayList<>(List.of(Checkpoint.INITIAL));
    for (long index : LogFiles.listFileNumbers(directory, CHECKPOINT_SUFFIX)) {
      ByteBuffer content = LogFiles.readEnvelope(getCheckpointFile(index));
      if (content == null) {
        LOGGER.warn("Ignoring the corrupt checkpoint {}", getCheckpointFile(index));
      } else {
        try {
          checkpoints.add(codec.decodeCheckpoint(content).withoutSnapshots());
        } catch (RuntimeException e) {
          throw new UnsupportedFormatException(getCheckpointFile(index), e);
        }
      }
    }
    return checkpoints;
  }

  Checkpoint readCheckpoint(long index) throws IOException {
    ByteBuffer content = LogFiles.readEnvelope(getCheckpointFile(index));
    if (content == null) {
      throw new IOException(getCheckpointFile(index) + " is missing or corrupt");
    }
    return new CheckpointCodec().decodeCheckpoint(content);
  }

  void writeCheckpoint(Checkpoint checkpoint) throws IOException {
    LogFiles.writeEnvelope(
        getCheckpointFile(checkpoint.getIndex()), CheckpointCodec.encodeCheckpoint(checkpoint));
  }

  /** Rewrites the checkpoint at the index of {@code state}, unless it is missing or corrupt. */
  void replaceState(LogState state) throws IOException {
    ByteBuffer content = LogFiles.readEnvelope(getCheckpointFile(state.getIndex()));
    if (content != null) {
      Checkpoint stored = new CheckpointCodec().decodeCheckpoint(content);
      writeCheckpoint(new Checkpoint(state, stored.creationTimeMillis(), stored.snapshots()));
    }
  }

  /** Copies the events of the prepares that are unresolved at {@code base} out of the log. */
  void preservePrepares(LogState base, EntryReader entryReader) throws IOException {
    for (TransactionLocation location : base.prepared().values()) {
      Path file = getPreparedFile(location.position());
      if (hasWrongSize(file, location)) {
        LOGGER.error("Deleting the truncated file {}", file);
        Files.delete(file);
      }
      if (Files.notExists(file)) {
        try (InputStream events = new TransactionInputStream(location, entryReader)) {
          DurableFiles.writeAtomically(file, events);
        }
      }
    }
  }

  /** Returns whether {@code file} is a prepare of {@code base} that lacks whole events. */
  boolean isTruncatedPrepare(Path file, LogState base) throws IOException {
    for (TransactionLocation location : base.prepared().values()) {
      if (file.equals(getPreparedFile(location.position()))) {
        return hasWrongSize(file, location);
      }
    }
    return false;
  }

  private static boolean hasWrongSize(Path file, TransactionLocation location) throws IOException {
    return Files.exists(file) && Files.size(file) != location.info().sizeBytes();
  }

  /** Returns whether the checksums of an existing checkpoint or prepared file match. */
  static boolean isIntact(Path file) throws IOException {
    if (file.toString().endsWith(CHECKPOINT_SUFFIX)) {
      return LogFiles.readEnvelope(file) != null || Files.notExists(file);
    }
    try (var events =
        new EventStream(new BufferedInputStream(new FileInputStream(file.toFile())))) {
      while (events.readHeader()) {
        events.finishEvent();
      }
      return true;
    } catch (EOFException | BinlogFormatException e) {
      return false;
    }
  }

  /** Deletes the copies of prepares whose checksums do not match. */
  void deleteCorruptPrepares() throws IOException {
    for (long position : LogFiles.listFileNumbers(directory, PREPARED_SUFFIX)) {
      if (!isIntact(getPreparedFile(position))) {
        LOGGER.error("Deleting the corrupt file {}", getPreparedFile(position));
        Files.delete(getPreparedFile(position));
      }
    }
  }

  /** Deletes the checkpoints up to {@code maxIndex} that are not in {@code retained}. */
  void deleteOtherCheckpoints(List<Checkpoint> retained, long maxIndex) throws IOException {
    Set<Long> indexes = retained.stream().map(Checkpoint::getIndex).collect(Collectors.toSet());
    for (long index : LogFiles.listFileNumbers(directory, CHECKPOINT_SUFFIX)) {
      if (index <= maxIndex && !indexes.contains(index)) {
        Files.delete(getCheckpointFile(index));
      }
    }
  }

  /** Deletes the copies of prepares that were resolved up to {@code base}. */
  void deleteResolvedPrepares(LogState base) throws IOException {
    List<Path> required = listSnapshotFiles(base);
    for (long position : LogFiles.listFileNumbers(directory, PREPARED_SUFFIX)) {
      if (position <= base.getPosition() && !required.contains(getPreparedFile(position))) {
        Files.delete(getPreparedFile(position));
      }
    }
  }

  /** Returns the files that replace the log up to {@code base}, with the checkpoint last. */
  List<Path> listSnapshotFiles(LogState base) {
    List<Path> files = new ArrayList<>();
    base.prepared().values().forEach(location -> files.add(getPreparedFile(location.position())));
    files.add(getCheckpointFile(base.getIndex()));
    return files;
  }

  static boolean isSnapshotFileName(String fileName) {
    return FILE_NAME.matcher(fileName).matches();
  }

  Path resolveSnapshotFile(String fileName) throws IOException {
    if (!isSnapshotFileName(fileName)) {
      throw new IOException("'" + fileName + "' is not the name of a snapshot file");
    }
    return directory.resolve(fileName);
  }

  Path getPreparedFile(long position) {
    return directory.resolve(LogFiles.formatFileName(position, PREPARED_SUFFIX));
  }

  private Path getCheckpointFile(long index) {
    return directory.resolve(LogFiles.formatFileName(index, CHECKPOINT_SUFFIX));
  }
}

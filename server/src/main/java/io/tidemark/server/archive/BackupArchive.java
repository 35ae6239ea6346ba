package io.tidemark.server.archive;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdException;
import io.tidemark.mysql.adoption.Backup;
import io.tidemark.mysql.adoption.BackupManifest;
import io.tidemark.protocol.task.GuardedScheduler;
import io.tidemark.server.archive.store.ObjectStore;
import io.tidemark.server.log.store.LogFiles;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.IntConsumer;
import java.util.function.Predicate;

/**
 * The backups of one log. Each is its files in compressed parts, and a manifest that is written
 * last and deleted first. Thread-safe.
 *
 * @param prefix the start of their keys, ending with a slash
 */
public record BackupArchive(ObjectStore store, String prefix) {
  /** The uncompressed size of each part of a file but its last. It belongs to the format. */
  private static final int PART_BYTES = 8 << 20;

  private static final int DOWNLOAD_THREAD_COUNT = 8;
  private static final String MANIFESTS = "backups/";
  private static final String PARTS = "backup-parts/";
  private static final String MANIFEST_SUFFIX = ".manifest";

  private record Part(String key, String path, long offset, int sizeBytes) {}

  @FunctionalInterface
  private interface PartConsumer {
    void accept(Part part, byte[] content) throws IOException;
  }

  /** Returns the complete backups in log order, because their times are of different clocks. */
  public List<ArchivedBackup> listBackups() throws IOException {
    return store.listNames(prefix + MANIFESTS, "").stream()
        .filter(name -> name.endsWith(MANIFEST_SUFFIX))
        .map(ArchivedBackup::parseName)
        .filter(Objects::nonNull)
        .sorted(Comparator.comparingLong(ArchivedBackup::minPosition))
        .toList();
  }

  /** Reads and verifies the manifest of {@code backup}. */
  public BackupManifest readManifest(ArchivedBackup backup) throws IOException {
    String key = formatManifestKey(backup);
    BackupManifest manifest = JsonObjects.readRecord(store, key, BackupManifest.class);
    if (manifest == null) {
      throw new DamagedArchiveException(store.describeKey(key) + " is missing");
    }
    return manifest;
  }

  /**
   * Stores the local backup {@code source} as {@code backup}.
   *
   * @param pacer receives the size of each part before it is read, and may block or throw
   */
  public void uploadBackup(ArchivedBackup backup, Backup source, IntConsumer pacer)
      throws IOException {
    BackupManifest manifest = Objects.requireNonNull(source.manifest());
    try (var compressor = new ZstdCompressCtx()) {
      compressor.setLevel(UnitWriter.COMPRESSION_LEVEL).setChecksum(true);
      for (Part part : listParts(backup, manifest)) {
        pacer.accept(part.sizeBytes());
        byte[] content = new byte[part.sizeBytes()];
        try (var file = new RandomAccessFile(source.resolveFile(part.path()).toFile(), "r")) {
          file.seek(part.offset());
          file.readFully(content);
        }
        store.writeObject(part.key(), compressor.compress(content));
      }
    }
    JsonObjects.writeRecord(store, formatManifestKey(backup), manifest);
  }

  /** Writes the data durably to the new directory {@code target}, and verifies it. */
  public void downloadBackup(ArchivedBackup backup, BackupManifest manifest, Path target)
      throws IOException {
    var copy = new Backup(target, manifest);
    copy.createEmptyFiles();
    readParts(
        listParts(backup, manifest),
        (part, content) -> {
          try (var file =
              FileChannel.open(copy.resolveFile(part.path()), StandardOpenOption.WRITE)) {
            LogFiles.writeFully(file, ByteBuffer.wrap(content), part.offset());
          }
        });
    copy.syncFiles();
    copy.verifyFiles();
  }

  /** Throws if a part is missing or does not match its checksum. */
  public void verifyBackup(ArchivedBackup backup, BackupManifest manifest) throws IOException {
    readParts(listParts(backup, manifest), (part, content) -> {});
  }

  /** Deletes the backups that match {@code isExpired}, including unfinished ones. */
  void deleteBackups(Predicate<ArchivedBackup> isExpired) throws IOException {
    for (String directory : List.of(MANIFESTS, PARTS)) {
      for (String name : store.listNames(prefix + directory, "")) {
        ArchivedBackup backup = ArchivedBackup.parseName(name);
        if (backup != null && isExpired.test(backup)) {
          store.deleteObject(prefix + directory + name);
        }
      }
    }
  }

  private String formatManifestKey(ArchivedBackup backup) {
    return prefix + MANIFESTS + backup.formatName() + MANIFEST_SUFFIX;
  }

  private List<Part> listParts(ArchivedBackup backup, BackupManifest manifest) {
    List<Part> parts = new ArrayList<>();
    for (BackupManifest.FileEntry file : manifest.files()) {
      for (long offset = 0; offset < file.sizeBytes(); offset += PART_BYTES) {
        String key = prefix + PARTS + backup.formatName() + "." + parts.size() + ".zst";
        int sizeBytes = (int) Math.min(PART_BYTES, file.sizeBytes() - offset);
        parts.add(new Part(key, file.path(), offset, sizeBytes));
      }
    }
    return parts;
  }

  /** Throws only after all threads have ended. */
  private void readParts(List<Part> parts, PartConsumer consumer) throws IOException {
    var executor = new GuardedScheduler("archive-download", DOWNLOAD_THREAD_COUNT);
    var failure = new AtomicReference<IOException>();
    List<CompletableFuture<Void>> reads = new ArrayList<>();
    for (Part part : parts) {
      Runnable read =
          () -> {
            try {
              if (failure.get() == null) {
                consumer.accept(part, readPart(part));
              }
            } catch (IOException e) {
              failure.compareAndSet(null, e);
            }
          };
      reads.add(CompletableFuture.runAsync(read, executor));
    }
    executor.shutdown();
    CompletableFuture.allOf(reads.toArray(CompletableFuture<?>[]::new)).join();
    IOException firstFailure = failure.get();
    if (firstFailure != null) {
      throw firstFailure;
    }
  }

  private byte[] readPart(Part part) throws IOException {
    byte[] compressed = store.readObject(part.key());
    String location = store.describeKey(part.key());
    if (compressed == null) {
      throw new DamagedArchiveException(location + " is missing");
    }
    try {
      byte[] content = Zstd.decompress(compressed, part.sizeBytes());
      if (content.length != part.sizeBytes()) {
        throw new DamagedArchiveException(location + " is damaged: it has the wrong size");
      }
      return content;
    } catch (ZstdException e) {
      throw new DamagedArchiveException(location + " is damaged: " + e.getMessage(), e);
    }
  }
}

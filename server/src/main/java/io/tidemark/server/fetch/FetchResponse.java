package io.tidemark.server.fetch;

import io.tidemark.protocol.json.Json;
import io.tidemark.server.log.CommittedEntries;
import io.tidemark.server.log.Lineage;
import io.tidemark.server.log.store.EntryId;
import io.tidemark.server.log.store.LogFiles;
import io.tidemark.server.log.store.Records;
import io.tidemark.server.log.store.StoredEntry;
import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A source's response to a {@link FetchRequest}. Immutable.
 *
 * @param entries consecutive committed entries; empty unless the status is {@link Status#OK}
 */
public record FetchResponse(Header header, List<StoredEntry> entries) {
  /** How the reader's last entry relates to the source's log. */
  public enum Status {
    /** The source has that entry. */
    OK,
    /** The source has not committed that entry yet, or has missed a fork. */
    BEHIND,
    /** The source no longer retains what follows that entry, and cannot check it. */
    EXPIRED,
    /** The log does not have that entry, and never will: a fork has discarded it. */
    MISMATCH,
    /** The source's log has another genesis, as in another cluster or after a restore. */
    OTHER_LOG
  }

  /**
   * The source's state. Immutable.
   *
   * @param commit the source's last committed entry, which no returned entry exceeds
   * @param primaryVisible a position of the source's log, at most that of {@code commit}
   * @param isCurrent whether the source has recently had all that its leader had committed
   * @param base where a reader can start instead; only with {@link Status#EXPIRED}
   */
  public record Header(
      Status status,
      long genesisId,
      List<Lineage.Fork> forks,
      CommittedEntries.End commit,
      long primaryVisible,
      boolean isCurrent,
      CommittedEntries.@Nullable Base base) {}

  /** Returns the header's length, the header as JSON in an envelope, and the entries' records. */
  byte[] toBytes() {
    byte[] envelope = LogFiles.wrapInEnvelope(Json.toBytes(header));
    ByteBuffer prefix = ByteBuffer.allocate(Integer.BYTES + envelope.length);
    return Records.encodeRecords(prefix.putInt(envelope.length).put(envelope).array(), entries);
  }

  /** Decodes a response, and verifies that its entries are intact and follow {@code previousId}. */
  static FetchResponse fromBytes(byte[] bytes, EntryId previousId) throws IOException {
    var input = new DataInputStream(new ByteArrayInputStream(bytes));
    byte[] envelope = input.readNBytes(Math.max(0, input.readInt()));
    Header header =
        Json.MAPPER.readValue(LogFiles.unwrapContent(Path.of("response"), envelope), Header.class);
    List<StoredEntry> entries = new ArrayList<>();
    for (StoredEntry entry = Records.readRecord(input, previousId);
        entry != null;
        entry = Records.readRecord(input, entry.getId())) {
      entries.add(entry);
    }
    return new FetchResponse(header, entries);
  }
}

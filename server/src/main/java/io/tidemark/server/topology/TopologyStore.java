package io.tidemark.server.topology;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.protocol.TopologyVersion;
import io.tidemark.server.log.ReplicatedState;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The topology in the home shard's log: a register with compare-and-set. The proposer validates a
 * document, so that every release applies a command alike. Thread-safe.
 *
 * <p>A snapshot is the version's number and checksum as two longs, and then the document in UTF-8.
 * A command is the expected version in the same form, and then the new snapshot.
 */
public final class TopologyStore implements ReplicatedState {
  /** The name under which this state is registered with the consensus layer. */
  public static final String STATE_NAME = "topology";

  private static final int VERSION_BYTES = 2 * Long.BYTES;

  /** A committed document. */
  record Entry(TopologyVersion version, String json) {}

  private volatile @Nullable Entry entry;

  static byte[] encodeCommand(TopologyVersion expectedVersion, TopologyDocument document) {
    byte[] snapshot = encodeEntry(new Entry(document.version(), document.json()));
    ByteBuffer command = ByteBuffer.allocate(VERSION_BYTES + snapshot.length);
    return writeVersion(command, expectedVersion).put(snapshot).array();
  }

  /** Returns whether the command with {@code result} has replaced the document. */
  static boolean isAccepted(byte[] result) {
    return result[0] == 1;
  }

  @Nullable Entry getEntry() {
    return entry;
  }

  private TopologyVersion getVersion() {
    Entry current = entry;
    return current == null ? TopologyVersion.NONE : current.version();
  }

  @Override
  public byte[] applyCommand(byte[] command) {
    ByteBuffer input = ByteBuffer.wrap(command);
    if (!readVersion(input).equals(getVersion())) {
      return new byte[] {0};
    }
    entry = decodeEntry(input);
    return new byte[] {1};
  }

  @Override
  public byte[] saveSnapshot() {
    Entry current = entry;
    return current == null ? new byte[0] : encodeEntry(current);
  }

  @Override
  public void restoreSnapshot(byte[] snapshot) {
    entry = snapshot.length == 0 ? null : decodeEntry(ByteBuffer.wrap(snapshot));
  }

  private static byte[] encodeEntry(Entry value) {
    byte[] json = value.json().getBytes(UTF_8);
    ByteBuffer output = ByteBuffer.allocate(VERSION_BYTES + json.length);
    return writeVersion(output, value.version()).put(json).array();
  }

  private static Entry decodeEntry(ByteBuffer input) {
    return new Entry(readVersion(input), UTF_8.decode(input).toString());
  }

  private static ByteBuffer writeVersion(ByteBuffer output, TopologyVersion version) {
    return output.putLong(version.number()).putLong(version.checksum());
  }

  private static TopologyVersion readVersion(ByteBuffer input) {
    return new TopologyVersion(input.getLong(), input.getLong());
  }
}

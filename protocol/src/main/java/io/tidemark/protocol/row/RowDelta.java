package io.tidemark.protocol.row;

import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The bytes of a row as edits of another row, the base. An edit is three varints, which count the
 * bytes to copy from the base, to skip in the base and to insert, and then the inserted bytes. The
 * rest of the base follows the last edit. A row is therefore never larger than its base and its
 * edits together. Thread-safe.
 */
public final class RowDelta {
  /** The bytes that must be equal for a match inside a changed value. */
  private static final int ANCHOR_BYTES = 12;

  /** The search for a match gives up this far after a difference, which keeps encoding linear. */
  private static final int MAX_ANCHOR_DISTANCE = 512;

  /** A match is sought up to this many bytes beyond the anchor's own distance. */
  private static final int MAX_SHIFT_BYTES = 64;

  private final int editsOffset;
  private final int editsLength;
  private final int rowLength;

  /** Null once the row is rebuilt, so that it no longer retains the array of its base. */
  private @Nullable Row base;

  private volatile byte @Nullable [] rowBytes;

  private RowDelta(Row base, int editsOffset, int editsLength, int rowLength) {
    this.base = base;
    this.editsOffset = editsOffset;
    this.editsLength = editsLength;
    this.rowLength = rowLength;
  }

  /** Returns the edits that turn {@code base} into {@code row}, which has the same columns. */
  public static byte[] encodeEdits(Row base, Row row) {
    RowDelta delta = row.getDelta();
    byte[] receivedEdits = delta == null ? null : delta.copyEdits(base);
    if (receivedEdits != null) {
      return receivedEdits;
    }
    Encoder encoder = new Encoder(base, row);
    ValueReader baseValues = base.openReader();
    ValueReader rowValues = row.openReader();
    while (rowValues.hasNext()) {
      baseValues.next();
      rowValues.next();
      encoder.compareValues(baseValues, rowValues);
    }
    return encoder.output.toByteArray();
  }

  /**
   * Validates the next {@code editsLength} bytes of {@code input}, whose array must be that of
   * {@code base}. The returned row applies them when its bytes are first needed.
   */
  public static Row readRow(ByteReader input, int editsLength, Row base) {
    int editsOffset = input.getOffset();
    int remainingBaseBytes = base.getLength();
    int rowLength = base.getLength();
    while (input.getOffset() - editsOffset < editsLength) {
      remainingBaseBytes -= input.readBoundedVarint(remainingBaseBytes);
      int skippedBytes = input.readBoundedVarint(remainingBaseBytes);
      int insertedBytes = input.readLength();
      input.skipBytes(insertedBytes);
      remainingBaseBytes -= skippedBytes;
      rowLength += insertedBytes - skippedBytes;
    }
    if (input.getOffset() - editsOffset != editsLength) {
      throw new IllegalArgumentException("edits exceed their length of " + editsLength + " bytes");
    }
    return new Row(
        base.getSchema(), new RowDelta(base, editsOffset, editsLength, rowLength), rowLength);
  }

  byte[] getRowBytes() {
    byte[] bytes = rowBytes;
    return bytes != null ? bytes : rebuildRow();
  }

  /** Returns the edits, or null unless they still refer to {@code expectedBase}. */
  @SuppressWarnings("ReferenceEquality") // Comparing the bytes would cost as much as encoding.
  private synchronized byte @Nullable [] copyEdits(Row expectedBase) {
    return base != expectedBase
        ? null
        : Arrays.copyOfRange(expectedBase.getArray(), editsOffset, editsOffset + editsLength);
  }

  private synchronized byte[] rebuildRow() {
    Row source = base;
    if (source == null) {
      return Objects.requireNonNull(rowBytes);
    }
    byte[] array = source.getArray();
    byte[] bytes = new byte[rowLength];
    int baseOffset = source.getOffset();
    int offset = 0;
    ByteReader edits = new ByteReader().setRange(array, editsOffset, editsLength);
    while (edits.getRemainingBytes() > 0) {
      int copiedBytes = (int) edits.readVarint();
      System.arraycopy(array, baseOffset, bytes, offset, copiedBytes);
      baseOffset += copiedBytes + (int) edits.readVarint();
      int insertedBytes = (int) edits.readVarint();
      System.arraycopy(
          array, edits.skipBytes(insertedBytes), bytes, offset + copiedBytes, insertedBytes);
      offset += copiedBytes + insertedBytes;
    }
    System.arraycopy(array, baseOffset, bytes, offset, rowLength - offset);
    rowBytes = bytes;
    base = null;
    return bytes;
  }

  /** Compares two rows column by column, and changed values piece by piece. */
  private static final class Encoder {
    final RowWriter output = new RowWriter();
    private final byte[] base;
    private final byte[] row;

    /** The end of the last edit in the base. */
    private int editedOffset;

    // The next bytes to compare, and the ends of the current values.
    private int baseOffset;
    private int rowOffset;
    private int baseEnd;
    private int rowEnd;

    Encoder(Row base, Row row) {
      this.base = base.getArray();
      this.row = row.getArray();
      editedOffset = base.getOffset();
    }

    void compareValues(ValueReader baseValues, ValueReader rowValues) {
      baseOffset = baseValues.getValueOffset();
      rowOffset = rowValues.getValueOffset();
      baseEnd = baseValues.getValueEndOffset();
      rowEnd = rowValues.getValueEndOffset();
      int equalBytes;
      while ((equalBytes = Arrays.mismatch(base, baseOffset, baseEnd, row, rowOffset, rowEnd))
          >= 0) {
        baseOffset += equalBytes;
        rowOffset += equalBytes;
        if (!tryEditUpToMatch()) {
          editUpTo(baseEnd, rowEnd);
        }
      }
    }

    private boolean tryEditUpToMatch() {
      for (int distance = 8;
          distance <= MAX_ANCHOR_DISTANCE && rowOffset + distance + ANCHOR_BYTES <= rowEnd;
          distance *= 4) {
        int anchor = rowOffset + distance;
        int lastCandidate =
            Math.min(baseEnd - ANCHOR_BYTES, baseOffset + distance + MAX_SHIFT_BYTES);
        for (int candidate = baseOffset; candidate <= lastCandidate; candidate++) {
          if (base[candidate] == row[anchor]
              && Arrays.equals(
                  base, candidate, candidate + ANCHOR_BYTES, row, anchor, anchor + ANCHOR_BYTES)) {
            editUpTo(candidate, anchor);
            return true;
          }
        }
      }
      return false;
    }

    /** Replaces the bytes before the two offsets, except for their common suffix. */
    private void editUpTo(int nextBaseOffset, int nextRowOffset) {
      int skippedBytes = nextBaseOffset - baseOffset;
      int insertedBytes = nextRowOffset - rowOffset;
      while (skippedBytes > 0
          && insertedBytes > 0
          && base[baseOffset + skippedBytes - 1] == row[rowOffset + insertedBytes - 1]) {
        skippedBytes--;
        insertedBytes--;
      }
      output.writeVarint(baseOffset - editedOffset);
      output.writeVarint(skippedBytes);
      output.writeVarint(insertedBytes);
      output.writeEncoded(row, rowOffset, insertedBytes);
      editedOffset = baseOffset + skippedBytes;
      baseOffset = nextBaseOffset;
      rowOffset = nextRowOffset;
    }
  }
}

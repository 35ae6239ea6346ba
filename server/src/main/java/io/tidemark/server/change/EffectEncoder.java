package io.tidemark.server.change;

import io.tidemark.mysql.catalog.CachePolicy;
import io.tidemark.mysql.charset.Collation;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.row.Key;
import io.tidemark.protocol.row.RowWriter;
import io.tidemark.protocol.row.TableName;
import io.tidemark.server.change.CacheEffect.Cascade;
import io.tidemark.server.change.CacheEffect.InvalidateTable;
import io.tidemark.server.change.CacheEffect.PutRow;
import io.tidemark.server.watermark.Watermark;
import io.tidemark.server.watermark.Watermarks;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Encodes a node's {@link CacheEffect}s for one gateway's subscription. The rows stay in the
 * events: effect N of a transaction belongs to its event N. docs/wire-protocol.md has the format.
 * Not thread-safe.
 */
public final class EffectEncoder {
  static final int FORMAT_VERSION = 1;

  // The tags of items.
  static final int CLEAR = 0;
  static final int POLICY = 1;
  static final int TRANSACTION = 2;

  // The tags of effects. A row has the number of its policy instead.
  static final int CASCADE = -1;
  static final int INVALIDATE_TABLE = -2;
  static final int INVALIDATE_ALL = -3;

  /** Beyond this count the numbers of policies restart, and policies are sent again. */
  private static final int MAX_POLICY_COUNT = 4_096;

  // The gateway invalidates the tables of the transactions beyond these limits.
  private static final int MAX_TRANSACTION_COUNT = 8_192;
  private static final int MAX_BYTES = 128 << 10;

  private record TablePolicy(TableName table, CachePolicy policy) {}

  private final DecodedTransactionSource transactions;
  private final Watermarks watermarks;
  private final Map<TablePolicy, Integer> policyNumbers = new HashMap<>();
  private long lastPosition = Watermark.UNKNOWN;
  private long invalidationCount;

  public EffectEncoder(DecodedTransactionSource transactions, Watermarks watermarks) {
    this.transactions = transactions;
    this.watermarks = watermarks;
  }

  /**
   * Returns what precedes the events through {@code resumeToken}, or null if there is nothing. The
   * first call must have the subscription's start token.
   */
  public @Nullable Key encodeThrough(Token resumeToken) {
    long position = getCompletePosition(resumeToken);
    RowWriter output = new RowWriter();
    output.writeLong(FORMAT_VERSION);
    int emptyLength = output.getLength();
    Watermarks.Invalidations invalidations = watermarks.getInvalidations();
    // A subscription that resumes before a quarantine may have missed it on another node.
    if (invalidations.count() != invalidationCount
        && (lastPosition != Watermark.UNKNOWN || invalidations.lastPosition() >= position)) {
      output.writeLong(CLEAR);
    }
    invalidationCount = invalidations.count();
    if (lastPosition != Watermark.UNKNOWN) {
      for (long next = Math.max(lastPosition, position - MAX_TRANSACTION_COUNT) + 1;
          next <= position;
          next++) {
        DecodedTransaction transaction = transactions.getDecoded(next);
        if (transaction != null && output.getLength() < MAX_BYTES) {
          writeTransaction(transaction, output);
        }
      }
    }
    lastPosition = position;
    return output.getLength() == emptyLength ? null : output.toKey();
  }

  /** Returns the last position whose events are all delivered through {@code resumeToken}. */
  public static long getCompletePosition(Token resumeToken) {
    return resumeToken.isEndOfPosition() ? resumeToken.position() : resumeToken.position() - 1;
  }

  private void writeTransaction(DecodedTransaction transaction, RowWriter output) {
    RowWriter effects = new RowWriter();
    if (policyNumbers.size() >= MAX_POLICY_COUNT) {
      policyNumbers.clear();
    }
    for (CacheEffect effect : transaction.effects()) {
      if (effect instanceof PutRow put) {
        effects.writeLong(definePolicy(new TablePolicy(put.table(), put.policy()), output));
      } else if (effect instanceof Cascade cascade) {
        effects.writeLong(CASCADE);
        writeTable(cascade.table(), effects);
        effects.writeBytes(cascade.values().toByteArray());
        writeNames(cascade.values().getColumnNames(), effects);
        effects.writeString(cascade.action().name());
      } else if (effect instanceof InvalidateTable invalidation) {
        effects.writeLong(INVALIDATE_TABLE);
        writeTable(invalidation.table(), effects);
        effects.writeString(invalidation.cause().name());
      } else {
        effects.writeLong(INVALIDATE_ALL);
      }
      if (effects.getLength() + output.getLength() > MAX_BYTES) {
        return;
      }
    }
    output.writeLong(TRANSACTION);
    output.writeLong(transaction.position());
    output.writeBytes(effects.toByteArray());
  }

  private int definePolicy(TablePolicy definition, RowWriter output) {
    Integer number = policyNumbers.get(definition);
    if (number == null) {
      number = policyNumbers.size();
      policyNumbers.put(definition, number);
      CachePolicy policy = definition.policy();
      output.writeLong(POLICY);
      output.writeLong(number);
      writeTable(definition.table(), output);
      writeNames(policy.collations().stream().map(Collation::name).toList(), output);
      output.writeBoolean(policy.hasExactImages());
      output.writeLong(policy.cascadeColumns().size());
      policy.cascadeColumns().forEach(names -> writeNames(names, output));
    }
    return number;
  }

  private static void writeTable(TableName table, RowWriter output) {
    output.writeString(table.database());
    output.writeString(table.table());
  }

  private static void writeNames(List<String> names, RowWriter output) {
    output.writeLong(names.size());
    names.forEach(output::writeString);
  }
}

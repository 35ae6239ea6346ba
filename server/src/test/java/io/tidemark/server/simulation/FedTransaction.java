package io.tidemark.server.simulation;

import io.tidemark.mysql.binlog.BinlogEventReader;
import io.tidemark.mysql.binlog.TransactionAttributes;
import io.tidemark.mysql.binlog.TransactionKind;
import io.tidemark.mysql.binlog.TransactionMetadata;
import io.tidemark.mysql.catalog.Catalog;
import io.tidemark.server.log.LoggedTransaction;
import java.io.InputStream;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the product's feed policy sees of a simulated transaction, which has no binlog events. */
record SubmittedTransaction(long position, Transaction transaction) implements LoggedTransaction {
  private static final TransactionAttributes ATTRIBUTES =
      new TransactionAttributes(List.of(TableState.SCHEMA.getTable()), null, null, false);

  @Override
  public long getPosition() {
    return position;
  }

  @Override
  public TransactionMetadata getInfo() {
    TransactionKind kind = transaction.isDdl() ? TransactionKind.DDL : TransactionKind.ROWS;
    return new TransactionMetadata(transaction.gtid(), kind, null, 0, 0, ATTRIBUTES);
  }

  @Override
  public long getSizeBytes() {
    return 0;
  }

  @Override
  public Catalog getCatalog() {
    return Catalog.EMPTY;
  }

  @Override
  public BinlogEventReader openEvents() {
    return BinlogEventReader.of(new byte[0]);
  }

  @Override
  public InputStream openStream() {
    return InputStream.nullInputStream();
  }

  @Override
  public @Nullable LoggedTransaction getPreparedTransaction() {
    return null;
  }
}

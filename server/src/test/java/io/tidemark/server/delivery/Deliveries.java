package io.tidemark.server.delivery;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tidemark.protocol.ChangeEvent;
import io.tidemark.protocol.Operation;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.TransactionInfo;
import io.tidemark.protocol.row.TableName;
import io.tidemark.protocol.wire.EventCodec;
import io.tidemark.protocol.wire.SchemaLookup;
import java.util.List;

/** Creates events for deliveries, and reads deliveries as a client does. Stateless. */
final class Deliveries {
  private Deliveries() {}

  static ChangeEvent createDdlEvent(Token token, TableName table, String sql) {
    return new ChangeEvent(
        token, Operation.DDL, table, null, null, null, null, sql, new TransactionInfo("", 0, 1));
  }

  /** Returns the events of the EVENTS frame of {@code delivery}, in any binary format. */
  static List<ChangeEvent> decodeFrame(Delivery delivery) {
    ByteBuf frame = Unpooled.buffer();
    EventCodec.beginBatch(frame, 1, delivery.getResumeToken(), null);
    delivery.writeTo(frame);
    SchemaLookup schemas =
        fingerprint ->
            delivery.getSchemas().stream()
                .filter(schema -> schema.getFingerprint() == fingerprint)
                .findAny()
                .orElse(null);
    return EventCodec.readBatch(frame, schemas).events();
  }
}

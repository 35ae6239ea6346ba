package io.tidemark.client.internal.routing;

import io.netty.buffer.ByteBuf;
import io.tidemark.client.internal.transport.Connection;
import io.tidemark.protocol.GroupRequest;
import io.tidemark.protocol.GroupStatus;
import io.tidemark.protocol.MultiReadResult;
import io.tidemark.protocol.ReadResult;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.row.Key;
import io.tidemark.protocol.row.TableName;
import io.tidemark.protocol.wire.Capability;
import io.tidemark.protocol.wire.HeldRow;
import io.tidemark.protocol.wire.Message;
import io.tidemark.protocol.wire.MessageCodec;
import io.tidemark.protocol.wire.MultiReadCodec;
import io.tidemark.protocol.wire.ReadRequest;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** An idempotent request with one result. Immutable. */
public interface Request<T> {
  void writeTo(Connection connection, int id, int timeoutMs);

  T readResult(Connection connection, ByteBuf frame);

  /** Returns the position that the answering node has shown to be visible, if any. */
  @Nullable Token getToken(T result);

  /** Returns whether the primary may answer while every replica is behind. */
  default boolean mayBypassLag() {
    return false;
  }

  default boolean requiresPrimary() {
    return false;
  }

  /** Reads the tables that the API key allows. */
  record DescribeKey() implements Request<List<TableName>> {
    @Override
    public void writeTo(Connection connection, int id, int timeoutMs) {
      connection.sendMessage(new Message.DescribeKey(id));
    }

    @Override
    public List<TableName> readResult(Connection connection, ByteBuf frame) {
      return ((Message.KeyTables) MessageCodec.readMessage(frame))
          .tables().stream().map(TableName::parse).toList();
    }

    @Override
    public @Nullable Token getToken(List<TableName> result) {
      return null;
    }
  }

  /** Reads why batch jobs should wait, if they should. */
  record CheckThrottle(int shard) implements Request<Optional<String>> {
    @Override
    public void writeTo(Connection connection, int id, int timeoutMs) {
      if (connection.requireCapability(id, Capability.THROTTLE)) {
        connection.sendMessage(new Message.CheckThrottle(id, shard));
      }
    }

    @Override
    public Optional<String> readResult(Connection connection, ByteBuf frame) {
      String reason = ((Message.ThrottleResult) MessageCodec.readMessage(frame)).reason();
      return reason.isEmpty() ? Optional.empty() : Optional.of(reason);
    }

    @Override
    public @Nullable Token getToken(Optional<String> result) {
      return null;
    }

    @Override
    public boolean requiresPrimary() {
      return true;
    }
  }

  /** Reads or changes a consumer group. */
  record Group(GroupRequest request) implements Request<List<GroupStatus>> {
    @Override
    public void writeTo(Connection connection, int id, int timeoutMs) {
      // An older leader would ignore the field, and store the group as one of whole tables.
      if (request.select() == null || connection.requireCapability(id, Capability.SELECTIONS)) {
        connection.sendMessage(new Message.Group(id, request));
      }
    }

    @Override
    public List<GroupStatus> readResult(Connection connection, ByteBuf frame) {
      return ((Message.GroupResult) MessageCodec.readMessage(frame)).groups();
    }

    @Override
    public @Nullable Token getToken(List<GroupStatus> result) {
      return null;
    }

    @Override
    public boolean requiresPrimary() {
      return true;
    }
  }

  /** Reads rows by key. */
  record Read(Token token, ReadRequest request, List<@Nullable HeldRow> heldRows)
      implements Request<ReadResult> {
    /** Creates a read that keeps the rows of its keys' events until it is answered. */
    public Read(Token token, ReadRequest request) {
      this(token, request, HeldRow.findHeldRows(token, List.of(request)));
    }

    @Override
    public void writeTo(Connection connection, int id, int timeoutMs) {
      connection.sendRead(id, token, timeoutMs, request, heldRows);
    }

    @Override
    public ReadResult readResult(Connection connection, ByteBuf frame) {
      ReadResult result = connection.readResult(frame, token, heldRows);
      List<Key> keys = request.keys();
      if (result.rows().size() != keys.size() || result.token().position() < token.position()) {
        throw new IllegalStateException(
            "a read of %d keys at position %d returned %d rows at position %d"
                .formatted(
                    keys.size(),
                    token.position(),
                    result.rows().size(),
                    result.token().position()));
      }
      return result;
    }

    @Override
    public Token getToken(ReadResult result) {
      return result.token();
    }
  }

  /** Reads several sets of rows from one state. */
  record MultiRead(Token token, List<ReadRequest> requests, List<@Nullable HeldRow> heldRows)
      implements Request<MultiReadResult> {
    /** Creates a read that keeps the rows of its keys' events until it is answered. */
    public MultiRead(Token token, List<ReadRequest> requests) {
      this(token, requests, HeldRow.findHeldRows(token, requests));
    }

    @Override
    public void writeTo(Connection connection, int id, int timeoutMs) {
      if (ReadRequest.hasColumns(requests)
          && !connection.requireCapability(id, Capability.SELECTIONS)) {
        return;
      }
      int[] tableIds = connection.getTableIds().defineTables(requests);
      var versions = HeldRow.listVersions(connection.hasCompactReads() ? heldRows : List.of());
      MultiReadCodec.writeRequest(
          connection.getOutput(),
          id,
          new MultiReadCodec.MultiRead(token, timeoutMs, requests, versions),
          tableIds);
    }

    @Override
    public MultiReadResult readResult(Connection connection, ByteBuf frame) {
      MultiReadResult result =
          MultiReadCodec.readResult(
              frame, connection, token.shard(), connection.getNodeId(), requests, heldRows);
      long position = result.token().position();
      if (result.results().size() != requests.size() || position < token.position()) {
        throw new IllegalStateException(
            "%d reads at position %d returned %d results at position %d"
                .formatted(requests.size(), token.position(), result.results().size(), position));
      }
      return result;
    }

    @Override
    public Token getToken(MultiReadResult result) {
      return result.token();
    }
  }

  /** Waits until a MySQL server shows a transaction. */
  @FunctionalInterface
  interface Wait extends Request<Message.WaitResult> {
    Message createMessage(int id, int timeoutMs);

    @Override
    default void writeTo(Connection connection, int id, int timeoutMs) {
      connection.sendMessage(createMessage(id, timeoutMs));
    }

    @Override
    default Message.WaitResult readResult(Connection connection, ByteBuf frame) {
      return (Message.WaitResult) MessageCodec.readMessage(frame);
    }

    @Override
    default Token getToken(Message.WaitResult result) {
      return result.token();
    }
  }

  /** Gets a token that the leader's quorum confirms. A gateway forwards it, as it does a wait. */
  record CurrentToken(int shard) implements Wait {
    @Override
    public Message createMessage(int id, int timeoutMs) {
      return new Message.GetCurrentToken(id, shard, timeoutMs);
    }

    @Override
    public void writeTo(Connection connection, int id, int timeoutMs) {
      if (connection.requireCapability(id, Capability.CURRENT_TOKENS)) {
        connection.sendMessage(createMessage(id, timeoutMs));
      }
    }

    @Override
    public boolean requiresPrimary() {
      return true;
    }
  }

  /**
   * Finds the token of a commit. Writers need it whatever the replicas' lag, and it runs no query.
   */
  record GtidWait(int shard, String gtid) implements Wait {
    @Override
    public Message createMessage(int id, int timeoutMs) {
      return new Message.WaitForGtid(id, shard, gtid, timeoutMs);
    }

    @Override
    public boolean mayBypassLag() {
      return true;
    }
  }
}

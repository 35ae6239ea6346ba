package io.tidemark.protocol.wire;

import static io.tidemark.protocol.wire.Fields.readString;
import static io.tidemark.protocol.wire.Fields.readToken;
import static io.tidemark.protocol.wire.Fields.writeString;
import static io.tidemark.protocol.wire.Fields.writeToken;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.GroupRequest;
import io.tidemark.protocol.GroupStatus;
import io.tidemark.protocol.NodeRole;
import io.tidemark.protocol.Selection;
import io.tidemark.protocol.StartPosition;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.TopologyVersion;
import io.tidemark.protocol.json.Json;
import io.tidemark.protocol.row.ColumnLabels;
import io.tidemark.protocol.row.Key;
import io.tidemark.protocol.row.TableName;
import io.tidemark.protocol.row.TableSchema;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Encodes and decodes control frames. Stateless and thread-safe. */
public final class MessageCodec {
  /** The tag of a DEFINE_TABLE option that names the next key column. */
  private static final byte KEY_COLUMN_TAG = 1;

  /** The tag of a DEFINE_TABLE option without a value: the key columns are those of a where. */
  private static final byte WHERE_TAG = 2;

  /** The tag of a DEFINE_TABLE option that names the next column of the results. */
  private static final byte COLUMN_TAG = 3;

  private MessageCodec() {}

  /** Appends {@code message} as one complete frame. */
  public static void writeMessage(ByteBuf output, Message message) {
    int frameIndex = Frames.beginFrame(output, (byte) 0, message.id());
    output.setByte(frameIndex + Integer.BYTES, writePayload(output, message));
    Frames.endFrame(output, frameIndex);
  }

  /**
   * Decodes the readable bytes of {@code frame}, which are exactly one frame with its header.
   *
   * @throws TidemarkException if the frame is malformed or is not a control frame
   */
  public static Message readMessage(ByteBuf frame) {
    try {
      frame.skipBytes(Integer.BYTES);
      Message message = readPayload(frame.readByte(), frame.readInt(), frame);
      Fields.checkConsumed(frame);
      return message;
    } catch (IndexOutOfBoundsException | IllegalArgumentException e) {
      throw Fields.createMalformedError(e);
    }
  }

  private static Message readPayload(byte type, int id, ByteBuf input) {
    return switch (type) {
      case FrameType.HELLO ->
          new Message.Hello(id, input.readUnsignedShort(), readString(input), readString(input));
      case FrameType.CAPABILITIES -> readAnnounce(input);
      case FrameType.PING -> new Message.Ping();
      case FrameType.SUBSCRIBE -> readSubscribe(id, input, /* hasSelection= */ false);
      case FrameType.SUBSCRIBE_SELECTION -> readSubscribe(id, input, /* hasSelection= */ true);
      case FrameType.FOLLOW_EFFECTS -> new Message.FollowEffects(id);
      case FrameType.QUOTA_KEY -> new Message.QuotaKey(id, readString(input));
      case FrameType.EFFECTS -> new Message.Effects(id, Key.wrap(Fields.readBytes(input)));
      case FrameType.CREDIT -> new Message.Credit(id, input.readInt());
      case FrameType.CANCEL -> new Message.Cancel(id);
      case FrameType.DEFINE_TABLE -> readDefineTable(input);
      case FrameType.WAIT_FOR_TOKEN ->
          new Message.WaitForToken(id, readToken(input), input.readInt());
      case FrameType.WAIT_FOR_GTID ->
          new Message.WaitForGtid(
              id, input.readUnsignedShort(), readString(input), input.readInt());
      case FrameType.PROBE ->
          new Message.Probe(
              id,
              input.readUnsignedShort(),
              input.readLong(),
              new Message.ClientReport(input.readBoolean(), input.readBoolean(), input.readInt()));
      case FrameType.PROBE_RESULT ->
          new Message.ProbeResult(
              id,
              input.readLong(),
              input.readInt(),
              new Message.Load(
                  input.readInt(),
                  input.readInt(),
                  input.readUnsignedByte(),
                  input.readUnsignedByte(),
                  input.readInt()));
      case FrameType.WELCOME ->
          new Message.Welcome(
              input.readUnsignedShort(), readString(input), NodeRole.parse(readString(input)));
      case FrameType.PONG -> new Message.Pong(NodeRole.parse(readString(input)));
      case FrameType.ERROR ->
          new Message.Failure(id, ErrorCode.valueOf(readString(input)), readString(input));
      case FrameType.SCHEMA -> readSchema(input);
      case FrameType.WAIT_RESULT -> new Message.WaitResult(id, readToken(input), readString(input));
      case FrameType.DESCRIBE_KEY -> new Message.DescribeKey(id);
      case FrameType.GET_CURRENT_TOKEN ->
          new Message.GetCurrentToken(id, input.readInt(), input.readInt());
      case FrameType.CHECK_THROTTLE -> new Message.CheckThrottle(id, input.readInt());
      case FrameType.THROTTLE_RESULT -> new Message.ThrottleResult(id, readString(input));
      case FrameType.KEY_TABLES ->
          new Message.KeyTables(
              id, List.of(Json.fromBytes(Fields.readBytes(input), String[].class)));
      case FrameType.GROUP ->
          new Message.Group(id, Json.fromBytes(Fields.readBytes(input), GroupRequest.class));
      case FrameType.GROUP_RESULT ->
          new Message.GroupResult(
              id, Arrays.asList(Json.fromBytes(Fields.readBytes(input), GroupStatus[].class)));
      case FrameType.GET_TOPOLOGY -> new Message.GetTopology();
      case FrameType.TOPOLOGY_NOTICE -> readNotice(input);
      case FrameType.TOPOLOGY ->
          new Message.TopologyResult(
              readNotice(input),
              new String(Fields.readBytes(input), UTF_8),
              new String(Fields.readBytes(input), UTF_8));
      default -> throw Fields.createMalformedError("unexpected type " + type);
    };
  }

  private static Message.TopologyNotice readNotice(ByteBuf input) {
    return new Message.TopologyNotice(
        new TopologyVersion(input.readLong(), input.readLong()), input.readInt(), input.readInt());
  }

  private static void writeNotice(ByteBuf output, Message.TopologyNotice notice) {
    output.writeLong(notice.version().number()).writeLong(notice.version().checksum());
    output.writeInt(notice.shard()).writeInt(notice.generationSum());
  }

  private static Message readSchema(ByteBuf input) {
    TableSchema schema = TableSchema.fromByteArray(Fields.readBytes(input));
    boolean hasCommonKeyCollations = input.isReadable() && input.readBoolean();
    boolean hasLabels = input.isReadable();
    if (hasLabels) {
      schema = schema.withLabels(ColumnLabels.fromByteArray(Fields.readBytes(input)));
    }
    return new Message.Schema(
        hasCommonKeyCollations ? schema.withCommonKeyCollations() : schema,
        hasCommonKeyCollations,
        hasLabels);
  }

  private static Message readAnnounce(ByteBuf input) {
    Set<String> names = new HashSet<>();
    while (input.isReadable()) {
      names.add(readString(input));
    }
    return new Message.Announce(new Capabilities(names));
  }

  private static Message readDefineTable(ByteBuf input) {
    int tableId = input.readUnsignedShort();
    TableName table = Fields.readTable(input);
    List<String> keyColumns = new ArrayList<>();
    List<String> columns = new ArrayList<>();
    boolean isWhere = false;
    while (input.isReadable()) {
      byte tag = input.readByte();
      switch (tag) {
        case KEY_COLUMN_TAG -> keyColumns.add(readString(input));
        case WHERE_TAG -> isWhere = true;
        case COLUMN_TAG -> columns.add(readString(input));
        default -> throw Fields.createMalformedError("unknown DEFINE_TABLE option " + tag);
      }
    }
    return new Message.DefineTable(
        tableId, table, List.copyOf(keyColumns), isWhere, List.copyOf(columns));
  }

  private static Message readSubscribe(int id, ByteBuf input, boolean hasSelection) {
    int shard = input.readUnsignedShort();
    boolean keysOnly = input.readBoolean();
    int creditBytes = input.readInt();
    StartPosition start = StartPosition.parse(readString(input));
    if (hasSelection) {
      Selection selection = Selection.parse(new String(Fields.readBytes(input), UTF_8));
      return new Message.Subscribe(
          id, shard, start, selection.getTables(), keysOnly, creditBytes, selection);
    }
    List<TableName> tables = new ArrayList<>();
    while (input.isReadable()) {
      tables.add(Fields.readTable(input));
    }
    return new Message.Subscribe(id, shard, start, List.copyOf(tables), keysOnly, creditBytes);
  }

  /** Writes the payload and returns the frame type. */
  private static byte writePayload(ByteBuf output, Message message) {
    if (message instanceof Message.Hello hello) {
      output.writeShort(hello.protocolVersion());
      writeString(output, hello.apiKey());
      writeString(output, hello.clientName());
      return FrameType.HELLO;
    } else if (message instanceof Message.Announce announce) {
      announce.capabilities().names().stream().sorted().forEach(name -> writeString(output, name));
      return FrameType.CAPABILITIES;
    } else if (message instanceof Message.Ping) {
      return FrameType.PING;
    } else if (message instanceof Message.Subscribe subscribe) {
      output.writeShort(subscribe.shard()).writeBoolean(subscribe.keysOnly());
      output.writeInt(subscribe.creditBytes());
      writeString(output, subscribe.start().toString());
      if (subscribe.selection() != null) {
        // A type of its own, which a server without selections cannot take for whole tables.
        Fields.writeBytes(output, subscribe.selection().toString().getBytes(UTF_8));
        return FrameType.SUBSCRIBE_SELECTION;
      }
      subscribe.tables().forEach(table -> Fields.writeTable(output, table));
      return FrameType.SUBSCRIBE;
    } else if (message instanceof Message.FollowEffects) {
      return FrameType.FOLLOW_EFFECTS;
    } else if (message instanceof Message.QuotaKey quotaKey) {
      writeString(output, quotaKey.keyName());
      return FrameType.QUOTA_KEY;
    } else if (message instanceof Message.Credit credit) {
      output.writeInt(credit.creditBytes());
      return FrameType.CREDIT;
    } else if (message instanceof Message.Cancel) {
      return FrameType.CANCEL;
    } else if (message instanceof Message.DefineTable definition) {
      output.writeShort(definition.tableId());
      Fields.writeTable(output, definition.table());
      definition.keyColumns().forEach(name -> writeString(output.writeByte(KEY_COLUMN_TAG), name));
      if (definition.isWhere()) {
        output.writeByte(WHERE_TAG);
      }
      definition.columns().forEach(name -> writeString(output.writeByte(COLUMN_TAG), name));
      return FrameType.DEFINE_TABLE;
    } else if (message instanceof Message.WaitForToken wait) {
      writeToken(output, wait.token());
      output.writeInt(wait.timeoutMs());
      return FrameType.WAIT_FOR_TOKEN;
    } else if (message instanceof Message.WaitForGtid wait) {
      output.writeShort(wait.shard());
      writeString(output, wait.gtid());
      output.writeInt(wait.timeoutMs());
      return FrameType.WAIT_FOR_GTID;
    } else if (message instanceof Message.Probe probe) {
      output.writeShort(probe.shard()).writeLong(probe.position());
      Message.ClientReport report = probe.report();
      output
          .writeBoolean(report.isInUse())
          .writeBoolean(report.isSlow())
          .writeInt(report.lastDelayUs());
      return FrameType.PROBE;
    } else if (message instanceof Message.DescribeKey) {
      return FrameType.DESCRIBE_KEY;
    } else if (message instanceof Message.GetCurrentToken request) {
      output.writeInt(request.shard()).writeInt(request.timeoutMs());
      return FrameType.GET_CURRENT_TOKEN;
    } else if (message instanceof Message.CheckThrottle check) {
      output.writeInt(check.shard());
      return FrameType.CHECK_THROTTLE;
    } else if (message instanceof Message.Group group) {
      Fields.writeBytes(output, Json.toBytes(group.request()));
      return FrameType.GROUP;
    } else if (message instanceof Message.GetTopology) {
      return FrameType.GET_TOPOLOGY;
    }
    return writeServerPayload(output, message);
  }

  private static byte writeServerPayload(ByteBuf output, Message message) {
    if (message instanceof Message.Welcome welcome) {
      output.writeShort(welcome.protocolVersion());
      writeString(output, welcome.nodeId());
      writeString(output, welcome.role().toString());
      return FrameType.WELCOME;
    } else if (message instanceof Message.Pong pong) {
      writeString(output, pong.role().toString());
      return FrameType.PONG;
    } else if (message instanceof Message.Failure failure) {
      writeString(output, failure.code().name());
      writeString(output, failure.message());
      return FrameType.ERROR;
    } else if (message instanceof Message.Schema schema) {
      Fields.writeBytes(output, schema.schema().toByteArray());
      if (schema.hasCommonKeyCollations() || schema.hasLabels()) {
        output.writeBoolean(schema.hasCommonKeyCollations());
      }
      if (schema.hasLabels()) {
        Fields.writeBytes(output, schema.schema().getLabels().toByteArray());
      }
      return FrameType.SCHEMA;
    } else if (message instanceof Message.Effects effects) {
      Fields.writeBytes(output, effects.values().toByteArray());
      return FrameType.EFFECTS;
    } else if (message instanceof Message.WaitResult result) {
      writeToken(output, result.token());
      writeString(output, result.mysqlAddress());
      return FrameType.WAIT_RESULT;
    } else if (message instanceof Message.ProbeResult result) {
      Message.Load load = result.load();
      output.writeLong(result.position()).writeInt(result.waitUs());
      output.writeInt(load.clientCount()).writeInt(load.clientLimit());
      output
          .writeByte(load.slowPercent())
          .writeByte(load.busyPercent())
          .writeInt(load.medianDelayUs());
      return FrameType.PROBE_RESULT;
    } else if (message instanceof Message.KeyTables result) {
      Fields.writeBytes(output, Json.toBytes(result.tables()));
      return FrameType.KEY_TABLES;
    } else if (message instanceof Message.ThrottleResult result) {
      writeString(output, result.reason());
      return FrameType.THROTTLE_RESULT;
    } else if (message instanceof Message.GroupResult result) {
      Fields.writeBytes(output, Json.toBytes(result.groups()));
      return FrameType.GROUP_RESULT;
    } else if (message instanceof Message.TopologyNotice notice) {
      writeNotice(output, notice);
      return FrameType.TOPOLOGY_NOTICE;
    } else if (message instanceof Message.TopologyResult result) {
      writeNotice(output, result.notice());
      Fields.writeBytes(output, result.shardsJson().getBytes(UTF_8));
      Fields.writeBytes(output, result.gatewaysJson().getBytes(UTF_8));
      return FrameType.TOPOLOGY;
    }
    throw new IllegalArgumentException("no encoding for " + message);
  }
}

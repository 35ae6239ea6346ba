package io.tidemark.protocol.wire;

import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.GroupRequest;
import io.tidemark.protocol.GroupStatus;
import io.tidemark.protocol.NodeRole;
import io.tidemark.protocol.Selection;
import io.tidemark.protocol.StartPosition;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.TopologyVersion;
import io.tidemark.protocol.row.Key;
import io.tidemark.protocol.row.Projection;
import io.tidemark.protocol.row.TableName;
import io.tidemark.protocol.row.TableSchema;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A control frame, encoded by {@link MessageCodec}. The frequent frames have their own codecs:
 * {@link ReadRequestCodec}, {@link ReadResultCodec} and {@link EventCodec}. Immutable and
 * thread-safe.
 */
public sealed interface Message {
  /** Returns the id of the request or subscription, which the client chooses. */
  default int id() {
    return Frames.CONNECTION_ID;
  }

  /**
   * The client's first frame. It sends no request until {@link Welcome} arrives.
   *
   * @param id {@link #NEGOTIATION_ID} to request the server's {@link Announce}. A server without
   *     negotiation ignores it
   */
  record Hello(int id, int protocolVersion, String apiKey, String clientName) implements Message {
    /** The id with which a client shows that it understands {@link Announce}. */
    public static final int NEGOTIATION_ID = 1;

    @Override
    public String toString() {
      return "Hello[protocolVersion=" + protocolVersion + ", clientName=" + clientName + "]";
    }
  }

  /** Accepts a {@link Hello}, in any role. A gateway reports {@link NodeRole#REPLICA}. */
  record Welcome(int protocolVersion, String nodeId, NodeRole role) implements Message {}

  /**
   * States the sender's capabilities. The server's precedes {@link Welcome}, and the client replies
   * with its own.
   */
  record Announce(Capabilities capabilities) implements Message {}

  /** Requests a {@link Pong}. */
  record Ping() implements Message {}

  /** Answers a {@link Ping}. The server also sends it unrequested when its role changes. */
  record Pong(NodeRole role) implements Message {}

  /**
   * Opens a subscription. The server sends one EVENTS frame without events at once, and at least
   * one frame a second while credit remains.
   *
   * @param tables the tables to deliver; empty for all that the API key allows
   * @param creditBytes the initial credit. Each EVENTS frame consumes its whole length. The server
   *     sends while credit is positive, so one frame may overdraw it
   * @param selection the rows and columns of exactly {@code tables}; it needs {@link
   *     Capability#SELECTIONS}
   */
  record Subscribe(
      int id,
      int shard,
      StartPosition start,
      List<TableName> tables,
      boolean keysOnly,
      int creditBytes,
      @Nullable Selection selection)
      implements Message {
    /** Subscribes to whole tables. */
    public Subscribe(
        int id,
        int shard,
        StartPosition start,
        List<TableName> tables,
        boolean keysOnly,
        int creditBytes) {
      this(id, shard, start, tables, keysOnly, creditBytes, null);
    }
  }

  /**
   * Requests {@link Effects} for the subscription {@code id}, which the next frame opens. It is
   * ignored unless that subscription omits no table.
   */
  record FollowEffects(int id) implements Message {}

  /**
   * Counts a snapshot of the subscription {@code id}, which is about to be opened, for the API key
   * {@code keyName}. It is ignored unless the connection has the admin key.
   */
  record QuotaKey(int id, String keyName) implements Message {}

  /**
   * What the transactions that the next EVENTS frame completes mean for a gateway's cache.
   *
   * @param values a format that only servers read
   */
  record Effects(int id, Key values) implements Message {}

  /** Adds credit to a subscription. An unknown id is ignored. */
  record Credit(int id, int creditBytes) implements Message {}

  /** Ends a subscription without a response. An unknown id is ignored. */
  record Cancel(int id) implements Message {}

  /**
   * Binds or rebinds {@code tableId} for this connection's later READ frames.
   *
   * @param keyColumns as in {@link ReadRequest}; empty without {@link Capability#KEY_COLUMNS}
   * @param isWhere as in {@link ReadRequest}; only a MULTI_READ frame can use such a definition
   * @param columns as in {@link ReadRequest}; empty without {@link Capability#SELECTIONS}
   */
  record DefineTable(
      int tableId, TableName table, List<String> keyColumns, boolean isWhere, List<String> columns)
      implements Message {
    /** Table ids are less than this value. */
    public static final int TABLE_ID_LIMIT = 1024;

    /** Rejects an out-of-range id with {@link IllegalArgumentException}. */
    public DefineTable {
      if (tableId < 0 || tableId >= TABLE_ID_LIMIT) {
        throw new IllegalArgumentException("tableId " + tableId + " is out of range");
      }
      ReadRequest.checkKeyColumns(keyColumns);
      Projection.checkNames("columns", columns);
    }

    /** Binds {@code tableId} for reads of whole rows. */
    public DefineTable(int tableId, TableName table, List<String> keyColumns, boolean isWhere) {
      this(tableId, table, keyColumns, isWhere, List.of());
    }

    /** Binds {@code tableId} for keys without column names. */
    public DefineTable(int tableId, TableName table) {
      this(tableId, table, List.of(), false);
    }
  }

  /** Requests a {@link WaitResult} once the node's MySQL server shows the token's position. */
  record WaitForToken(int id, Token token, int timeoutMs) implements Message {}

  /** Requests a {@link WaitResult} once the node's MySQL server shows the transaction. */
  record WaitForGtid(int id, int shard, String gtid, int timeoutMs) implements Message {}

  /** The MySQL server at {@code mysqlAddress} shows the position of {@code token}. */
  record WaitResult(int id, Token token, String mysqlAddress) implements Message {}

  /**
   * Requests a {@link ProbeResult} once the server can deliver the shard's events up to {@code
   * position}, or after {@link #TIMEOUT_MS}, or when the connection's next probe arrives.
   */
  record Probe(int id, int shard, long position, ClientReport report) implements Message {
    public static final int TIMEOUT_MS = 250;
  }

  /**
   * The server has the events up to {@code position}, after it held the probe for {@code waitUs}.
   */
  record ProbeResult(int id, long position, int waitUs, Load load) implements Message {}

  /**
   * What a client tells a server in a {@link Probe}.
   *
   * @param isInUse whether the client sends its reads here although it has no subscription
   * @param isSlow whether the client avoids the server, because it is slower than another one
   * @param lastDelayUs how long the client waited for its previous probe's result
   */
  record ClientReport(boolean isInUse, boolean isSlow, int lastDelayUs) {}

  /**
   * The load of a server.
   *
   * @param clientCount the connections that have a subscription or have declared to be in use
   * @param clientLimit the count up to which it is not known to be slow; 2^31 - 1 for no limit
   * @param slowPercent the share of its clients and standby connections that report it as slow
   * @param busyPercent the recent CPU utilization of the connection's I/O thread
   * @param medianDelayUs the lower median of the probe delays that those clients have reported
   */
  record Load(
      int clientCount, int clientLimit, int slowPercent, int busyPercent, int medianDelayUs) {}

  /** Requests the {@link KeyTables} of the connection's API key. */
  record DescribeKey(int id) implements Message {}

  /** The tables and {@code DATABASE.*} patterns that an API key allows; empty for all tables. */
  record KeyTables(int id, List<String> tables) implements Message {}

  /**
   * Requests a {@link WaitResult} without an address, whose token covers every acknowledged write.
   */
  record GetCurrentToken(int id, int shard, int timeoutMs) implements Message {}

  /** Asks the primary of {@code shard} whether batch jobs may write. */
  record CheckThrottle(int id, int shard) implements Message {}

  /** The response to {@link CheckThrottle}; {@code reason} is empty if they may. */
  record ThrottleResult(int id, String reason) implements Message {}

  /** Requests a {@link GroupResult} from the shard's primary. */
  record Group(int id, GroupRequest request) implements Message {}

  /** The group's state after the request, or every group's for a list. */
  record GroupResult(int id, List<GroupStatus> groups) implements Message {}

  /**
   * States the server's highest topology version, after the client's {@link Announce} and after
   * each change. It is {@link TopologyVersion#NONE} while the server has no topology.
   *
   * @param shard the server's own shard, or {@link #NO_SHARD}
   * @param generationSum of that shard's nodes. A replacement raises it even while the version
   *     cannot change
   */
  record TopologyNotice(TopologyVersion version, int shard, int generationSum) implements Message {
    /** The shard of a gateway. */
    public static final int NO_SHARD = -1;
  }

  /** Requests a {@link TopologyResult}. */
  record GetTopology() implements Message {}

  /**
   * The part of the topology that clients need.
   *
   * @param shardsJson the array {@code shards} in the format of {@code client.json}
   * @param gatewaysJson the array {@code gateways} of the topology
   */
  record TopologyResult(TopologyNotice notice, String shardsJson, String gatewaysJson)
      implements Message {
    /** The result of a server that has no topology. */
    public static final TopologyResult EMPTY =
        new TopologyResult(
            new TopologyNotice(TopologyVersion.NONE, TopologyNotice.NO_SHARD, 0), "[]", "[]");
  }

  /** Precedes the connection's first frame that refers to this schema's fingerprint. */
  record Schema(TableSchema schema, boolean hasCommonKeyCollations, boolean hasLabels)
      implements Message {
    /** Creates a message without hints, which needs no capability. */
    public Schema(TableSchema schema) {
      this(schema, false, false);
    }
  }

  /** Ends a request or subscription, or with {@link Frames#CONNECTION_ID} the connection. */
  record Failure(int id, ErrorCode code, String message) implements Message {}
}

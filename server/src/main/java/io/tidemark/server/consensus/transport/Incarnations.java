package io.tidemark.server.consensus.transport;

import io.tidemark.protocol.json.Json;
import io.tidemark.server.log.store.LogFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells apart machines that run as the same node. A node's incarnation is a random id that survives
 * a restart and changes with each recovery. Of each peer, only the incarnation that last appeared
 * at the peer's address is accepted. Thread-safe.
 *
 * <p>A keepalive request holds the sender's id. Its response holds the responder's id, and then the
 * sender's if that is superseded. Both are empty before commit e2265c8d, which is how such a peer
 * is recognized.
 */
final class Incarnations {
  /** The id of a node that has not opened its storage. */
  static final long UNKNOWN_ID = 0;

  private static final Logger LOGGER = LoggerFactory.getLogger(Incarnations.class);
  private static final int MAX_SUPERSEDED_IDS = 1024;

  /** The content of the file, as JSON in an envelope. */
  record StoredIds(Map<String, Long> current, List<Long> superseded) {}

  private final Path file;
  private final Map<String, Long> currentIdsByPeer = new ConcurrentHashMap<>();
  private final Queue<Long> supersededIds = new ArrayDeque<>();
  private long localId = UNKNOWN_ID;
  private boolean isLocalIdSuperseded;
  private boolean hasUnstoredIds;

  /** Loads the peers' ids from {@code file}, unless it is missing or unreadable. */
  Incarnations(Path file) {
    this.file = file;
    try {
      ByteBuffer content = LogFiles.readEnvelope(file);
      if (content != null) {
        byte[] json = new byte[content.remaining()];
        content.get(json);
        StoredIds stored = Json.fromBytes(json, StoredIds.class);
        currentIdsByPeer.putAll(stored.current());
        supersededIds.addAll(stored.superseded());
      }
    } catch (IOException e) {
      LOGGER.warn("Cannot read {}: {}", file, e.toString());
    }
  }

  /** Stores the peers' ids if they have changed. For one thread, which may wait for the disk. */
  void storeIds() {
    StoredIds stored;
    synchronized (this) {
      if (!hasUnstoredIds) {
        return;
      }
      stored = new StoredIds(Map.copyOf(currentIdsByPeer), List.copyOf(supersededIds));
    }
    try {
      LogFiles.writeEnvelope(file, Json.toBytes(stored));
      synchronized (this) {
        hasUnstoredIds = !stored.current().equals(currentIdsByPeer);
      }
    } catch (IOException e) {
      LOGGER.debug("Cannot write {}; the next call retries", file, e);
    }
  }

  synchronized void setLocalId(long id) {
    isLocalIdSuperseded &= id == localId;
    localId = id;
  }

  synchronized boolean isLocalIdSuperseded() {
    return isLocalIdSuperseded;
  }

  boolean isAccepted(String peerId, long id) {
    Long currentId = currentIdsByPeer.get(peerId);
    return id == UNKNOWN_ID || currentId == null || currentId == id;
  }

  synchronized byte[] encodeRequest() {
    byte[] request = new byte[Long.BYTES];
    ByteBuffer.wrap(request).putLong(localId);
    return request;
  }

  synchronized byte[] encodeResponse(long senderId) {
    byte[] response = new byte[2 * Long.BYTES];
    ByteBuffer.wrap(response)
        .putLong(localId)
        .putLong(supersededIds.contains(senderId) ? senderId : UNKNOWN_ID);
    return response;
  }

  /** Returns the id in a response on a connection whose last one had {@code previousId}. */
  synchronized long recordResponse(String peerId, long previousId, byte[] response) {
    long id = decodeId(response, 0);
    isLocalIdSuperseded |= localId != UNKNOWN_ID && decodeId(response, Long.BYTES) == localId;
    if (id != UNKNOWN_ID && id != previousId && !supersededIds.contains(id)) {
      Long replacedId = currentIdsByPeer.put(peerId, id);
      hasUnstoredIds |= replacedId == null || replacedId != id;
      if (replacedId != null && replacedId != id) {
        supersededIds.add(replacedId);
        if (supersededIds.size() > MAX_SUPERSEDED_IDS) {
          supersededIds.remove();
        }
      }
    }
    return id;
  }

  static long decodeId(byte[] body, int offset) {
    return ByteBuffer.wrap(body).getLong(offset);
  }

  /** Throws if {@code keepaliveBody} shows that {@code peerId} runs an unsupported release. */
  static void checkRelease(String peerId, byte[] keepaliveBody) throws IOException {
    if (keepaliveBody.length == 0) {
      throw new IOException(
          "node "
              + peerId
              + " runs a release from before commit e2265c8d; upgrade all nodes of the shard to e2265c8d by a rolling restart, and then to this release");
    }
  }
}

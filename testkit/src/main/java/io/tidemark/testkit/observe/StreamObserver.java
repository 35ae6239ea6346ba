package io.tidemark.testkit.observe;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.client.ClientConfig;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.json.Json;
import io.tidemark.testkit.history.HistoryRecord;
import io.tidemark.testkit.history.RowId;
import io.tidemark.testkit.load.RunClock;
import io.tidemark.testkit.workload.BenchSchema;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Records one node's HTTP event stream exactly as it arrives, since the Java client's duplicate
 * filter would hide a token that is reused for another event. It reconnects every few seconds to
 * exercise resumption, and uses the other nodes in turn while its own fails. Not thread-safe.
 */
final class StreamObserver {
  private static final Logger LOGGER = LoggerFactory.getLogger(StreamObserver.class);
  private static final long OWN_STREAM_US = 5 * RunClock.SECOND_US;
  private static final long OTHER_STREAM_US = RunClock.SECOND_US / 5;
  private static final long RETRY_DELAY_MS = 50;

  private final ObservedShard shard;
  private final ClientConfig.Node ownNode;
  private final String name;
  private String resumeToken;
  private boolean hasEnded;
  private volatile long lastScheduledUs;

  StreamObserver(ObservedShard shard, ClientConfig.Node ownNode) {
    this.shard = shard;
    this.ownNode = ownNode;
    name = "http-" + ownNode.id();
    resumeToken = shard.startToken().toString();
  }

  /** Returns the age of the newest received write. Any thread may call this. */
  long getLagUs() {
    return shard.clock().getTimeUs() - lastScheduledUs;
  }

  /** Returns after the run's end marker. */
  void recordStream() throws InterruptedException {
    List<ClientConfig.Node> nodes = shard.config().getNodes(shard.getShard());
    int failureCount = 0;
    while (!hasEnded) {
      if (!readStream(ownNode, OWN_STREAM_US)
          && !readStream(nodes.get(failureCount++ % nodes.size()), OTHER_STREAM_US)) {
        Thread.sleep(RETRY_DELAY_MS);
      }
    }
  }

  /** Returns false if the stream fails within {@code durationUs}. */
  private boolean readStream(ClientConfig.Node node, long durationUs) throws InterruptedException {
    long endUs = shard.clock().getTimeUs() + durationUs;
    String path = "/v1/events?shard=" + shard.getShard() + "&from=" + resumeToken;
    shard.history().append(new HistoryRecord.Subscribe(name, shard.getShard()));
    try (Stream<String> body = shard.http().openLines(node, path, ObservedShard.REQUEST_TIMEOUT)) {
      for (Iterator<String> lines = body.iterator(); lines.hasNext(); ) {
        JsonNode line = Json.MAPPER.readTree(lines.next());
        if (shard.recordError(name, line)) {
          return false;
        }
        recordLine(line);
        if (hasEnded || shard.clock().getTimeUs() > endUs) {
          return true;
        }
      }
    } catch (IOException | UncheckedIOException e) {
      LOGGER.debug("The stream from {} failed", node.id(), e);
    }
    return false;
  }

  private void recordLine(JsonNode line) {
    resumeToken = line.path("token").asText();
    if (!line.path("key").isObject()
        || !line.at("/source/db").asText().equals(shard.schema().database())) {
      return;
    }
    Token token = Token.parse(resumeToken);
    RowId row = new RowId(line.at("/source/table").asText(), line.at("/key/id").asLong());
    if (!row.table().equals(BenchSchema.MARKERS)) {
      shard.publishChange(token, row);
      if (line.path("after").isObject()) {
        lastScheduledUs = line.at("/after/scheduled_us").asLong();
      }
      shard
          .history()
          .append(
              new HistoryRecord.Event(
                  name,
                  token.shard(),
                  token.position(),
                  token.index(),
                  line.at("/transaction/event_count").asInt(),
                  row,
                  ObservedShard.toImage(line.path("before")),
                  ObservedShard.toImage(line.path("after")),
                  shard.clock().getTimeUs()));
    } else if (row.id() == BenchSchema.END_MARKER_ID) {
      hasEnded = true;
      shard.history().append(new HistoryRecord.StreamEnd(name, token.shard()));
    }
  }
}

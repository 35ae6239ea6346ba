package io.tidemark.server.http;

import io.tidemark.protocol.Token;
import io.tidemark.server.config.NodeSpec;
import io.tidemark.server.delivery.EventSource;
import io.tidemark.server.read.ReadService;
import io.tidemark.server.read.TokenReads;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a node or gateway serves itself. Its HTTP API forwards the rest. Thread-safe. */
public interface LocalShards {
  /** Returns the server's name for messages. */
  String getServerName();

  /** Returns the sources that exist now. */
  List<EventSource> listEventSources();

  @Nullable EventSource findEvents(int shard);

  /** Returns the copy that can answer or refuse a read with {@code token}, or null. */
  @Nullable TokenReads findReads(Token token);

  /** A node's one shard, whose MySQL server can also be waited for. Immutable. */
  record OfNode(NodeSpec self, EventSource events, ReadService reads) implements LocalShards {
    @Override
    public String getServerName() {
      return "node " + self.id();
    }

    @Override
    public List<EventSource> listEventSources() {
      return List.of(events);
    }

    @Override
    public @Nullable EventSource findEvents(int shard) {
      return shard == self.shard() ? events : null;
    }

    @Override
    public @Nullable TokenReads findReads(Token token) {
      return token.shard() == self.shard() ? reads : null;
    }
  }
}

package io.tidemark.server.read;

import static io.tidemark.server.read.TestShard.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.row.Key;
import io.tidemark.protocol.wire.ReadRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ForwardingReplayLoaderTest {
  @Test
  void forwardsAReadByKeyAndLeavesARelatedReadToABatchedQuery() {
    List<List<ReadRequest>> forwardedReads = new ArrayList<>();
    NodeReader node =
        (requests, position) -> {
          forwardedReads.add(requests);
          return new CompletableFuture<>();
        };
    var scheduler =
        new ReplayScheduler(new ForwardingReplayLoader(new TestShard().reader.cache, node), 2);
    ReadRequest byKey = ReadRequest.of(TABLE, TestShard.createKeys(1));
    ReadRequest where = ReadRequest.ofWhere(TABLE, Key.of("a").withColumnNames(List.of("value")));

    scheduler.trySubmitRead(TestShard.PRINCIPAL, List.of(byKey), 0, (rows, error) -> {});
    scheduler.trySubmitRead(TestShard.PRINCIPAL, List.of(byKey, where), 0, (rows, error) -> {});

    assertThat(forwardedReads).containsExactly(List.of(byKey));
  }
}

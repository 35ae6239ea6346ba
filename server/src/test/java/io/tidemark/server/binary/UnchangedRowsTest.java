package io.tidemark.server.binary;

import static io.tidemark.server.read.TestShard.HISTORY_ID;
import static io.tidemark.server.read.TestShard.SCHEMA;
import static io.tidemark.server.read.TestShard.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.client.ClientConfig;
import io.tidemark.client.TidemarkClient;
import io.tidemark.protocol.ReadResult;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.row.Column;
import io.tidemark.protocol.row.ColumnType;
import io.tidemark.protocol.row.Key;
import io.tidemark.protocol.row.Row;
import io.tidemark.protocol.row.RowOrigin;
import io.tidemark.protocol.row.TableSchema;
import io.tidemark.protocol.wire.ReadRequest;
import io.tidemark.server.read.TestShard;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/**
 * Tests "unchanged" results between the real client and listener. Each held row has the value
 * {@link #HELD}, which the shard never has, so a result shows whether the server sent the row.
 */
@Timeout(60)
class UnchangedRowsTest {
  private static final String HELD = "held";

  private final TestShard shard = new TestShard();

  /** A key refers to its row weakly. */
  private final List<Row> heldRows = new ArrayList<>();

  private BinaryServer server;
  private TidemarkClient client;

  @BeforeEach
  void startServer() throws IOException {
    server = BinaryServerTest.startListener(shard, ListenerSettings.DEFAULTS);
    String address = "127.0.0.1:" + server.getPort();
    var node = new ClientConfig.Node("s0-a", address, "http://" + address, address);
    List<ClientConfig.Shard> shards = List.of(new ClientConfig.Shard(0, List.of(node)));
    client = TidemarkClient.connect(new ClientConfig("key", null, null, null, shards, List.of()));
  }

  @AfterEach
  void stopServer() {
    client.close();
    server.close();
  }

  @Test
  void rowIsUnchangedOnlyWhileTheHeldEventIsItsLastChange() throws Exception {
    long position = shard.commitChange("first", 1, 2, 3);
    Key[] keys = {holdRow(1, position, 0), holdRow(2, position, 1), holdRow(3, position, 2)};
    assertValues(position, keys, HELD, HELD, HELD);

    shard.commitChange("second", 1);
    long lastPosition = shard.commitChange(null, 3);

    assertValues(lastPosition, keys, "second", HELD, null);
    assertThat(client.readRow(createToken(position), "shop.orders", keys[0]).getString("value"))
        .isEqualTo("second");
  }

  @Test
  void onlyTheLastChangeOfAKeyInATransactionIsUnchanged() throws Exception {
    long position = shard.commitChange("last", 1, 1);

    assertValues(position, new Key[] {holdRow(1, position, 0)}, "last");
    assertValues(position, new Key[] {holdRow(1, position, 1)}, HELD);
    assertValues(position, new Key[] {Key.of(1)}, "last");
  }

  @Test
  void eventsThatShareASequenceNumberAreNeverUnchanged() throws Exception {
    long[] ids = LongStream.range(0, 65_538).map(index -> Math.min(index, 65_534)).toArray();
    long position = shard.commitChange("last", ids);

    assertValues(position, new Key[] {holdRow(65_533, position, 65_533)}, HELD);
    for (int eventIndex = 65_534; eventIndex < ids.length; eventIndex++) {
      assertValues(position, new Key[] {holdRow(65_534, position, eventIndex)}, "last");
    }
  }

  @Test
  void rowWithOtherColumnsIsSent() throws Exception {
    long position = shard.commitChange("first", 1);
    List<Column> columns = List.of(SCHEMA.getColumn(0), Column.of("value", ColumnType.TEXT));
    Key key = Key.of(1);
    heldRows.add(Row.of(new TableSchema(TABLE, columns, List.of(0)), 1, HELD));
    RowOrigin.attachOrigin(key, heldRows.get(0), HISTORY_ID, 0, position, 0);

    assertValues(position, new Key[] {key}, "first");
  }

  @Test
  void rowOfAnEarlierHistoryIsSent() throws Exception {
    shard.isGateway = true;
    long position = shard.commitChange("first", 1);
    Key key = Key.of(1);
    heldRows.add(Row.of(SCHEMA, 1, HELD));
    RowOrigin.attachOrigin(key, heldRows.get(0), HISTORY_ID - 2, 0, position, 0);

    assertValues(Token.endOf(HISTORY_ID - 2, 0, position), new Key[] {key}, "first");
    assertValues(position, new Key[] {key}, "first");
  }

  @Test
  void loadedRowIsSent() throws Exception {
    long position = shard.commitChange("first", 1);
    shard.watermarks().quarantine().invalidateCachedRows();
    Key key = holdRow(1, position, 0);

    CompletableFuture<ReadResult> result =
        client.readAsync(createToken(position), TABLE, List.of(key));
    shard.completeLoad(shard.loads.take(), position);

    assertThat(listValues(result.get())).containsExactly("first");
    for (int eventIndex : new int[] {0, 65_535, Token.END_INDEX}) {
      assertValues(position, new Key[] {holdRow(1, position, eventIndex)}, "first");
    }
  }

  @Test
  void loadingAnEqualRowKeepsItsEvent() throws Exception {
    long position = shard.commitChange("first", 1);
    List<Key> keys = List.of(holdRow(1, position, 0), Key.of(2));
    var result = client.readAsync(createToken(position), TABLE, keys);
    shard.completeLoad(shard.loads.take(), position);
    assertThat(listValues(result.get())).containsExactly("first", null);

    assertValues(position, keys.toArray(Key[]::new), HELD, null);
  }

  @Test
  void readThatWaitsForItsPositionIsUnchanged() throws Exception {
    shard.commitChange("first", 1);
    long position = shard.feedChange("second", 1);
    var result = client.readAsync(createToken(position), TABLE, List.of(holdRow(1, position, 0)));
    assertValues(position - 1, new Key[] {Key.of(1)}, "first");

    shard.watermarks().publishVisible(position);

    assertThat(listValues(result.get())).containsExactly(HELD);
  }

  @Test
  void largeResultMixesUnchangedAndSentRows() throws Exception {
    String value = "x".repeat(100_000);
    long position = shard.commitChange(value, 1, 2);

    assertValues(position, new Key[] {Key.of(1), holdRow(2, position, 1)}, value, HELD);
  }

  @Test
  void batchThatCongestionInterruptsAnswersEachReadOnce() throws Exception {
    String value = "x".repeat(8_000);
    long[] ids = LongStream.range(0, 2_000).toArray();
    long position = shard.commitChange(value, ids);
    Token token = createToken(position);

    // The callback runs on the client's thread, so that all reads share one socket write.
    shard.feedChange("later", -1);
    var results =
        client
            .readAsync(createToken(position + 1), TABLE, List.of())
            .thenApply(
                schema ->
                    Arrays.stream(ids)
                        .mapToObj(
                            id ->
                                client.readAsync(
                                    token, TABLE, List.of(Key.of(id)), Duration.ofSeconds(30)))
                        .toList());
    shard.watermarks().publishVisible(position + 1);

    for (long id : ids) {
      assertThat(results.get().get((int) id).get().rows())
          .containsExactly(Row.of(SCHEMA, id, value));
    }
    client.close();
    server.close();
    assertThat(shard.registry.get("tidemark.reads").tag("result", "hit").counter().count())
        .isEqualTo(ids.length);
  }

  private Key holdRow(long id, long position, int eventIndex) {
    Key key = Key.of(id);
    Row row = Row.of(SCHEMA, id, HELD);
    heldRows.add(row);
    RowOrigin.attachOrigin(key, row, HISTORY_ID, 0, position, eventIndex);
    return key;
  }

  private void assertValues(long position, Key[] keys, String... expectedValues) throws Exception {
    assertValues(createToken(position), keys, expectedValues);
  }

  /** Reads the keys together, one by one, and twice as related reads, which share the result. */
  private void assertValues(Token token, Key[] keys, String... expectedValues) throws Exception {
    assertThat(listValues(client.read(token, TABLE, List.of(keys))))
        .containsExactly(expectedValues);
    List<ReadRequest> requests = new ArrayList<>(List.of(ReadRequest.of(TABLE, List.of())));
    for (int index = 0; index < keys.length; index++) {
      assertThat(listValues(client.read(token, TABLE, List.of(keys[index]))))
          .containsExactly(expectedValues[index]);
      requests.add(ReadRequest.of(TABLE, List.of(keys[index])));
    }
    for (int count = 0; count < 2; count++) {
      assertThat(client.read(token, requests).results())
          .flatMap(UnchangedRowsTest::listValues)
          .containsExactly(expectedValues);
    }
  }

  private static List<String> listValues(ReadResult result) {
    return result.rows().stream().map(row -> row == null ? null : row.getString("value")).toList();
  }

  private static Token createToken(long position) {
    return Token.endOf(HISTORY_ID, 0, position);
  }
}

package io.tidemark.client.internal.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.row.Key;
import io.tidemark.protocol.row.TableName;
import io.tidemark.protocol.wire.Message;
import io.tidemark.protocol.wire.ReadRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class TableIdsTest {
  @Test
  void allIdsOfOneFrameStayBoundWhenIdsAreReused() {
    Message.DefineTable[] bindings = new Message.DefineTable[Message.DefineTable.TABLE_ID_LIMIT];
    TableIds tableIds = new TableIds(definition -> bindings[definition.tableId()] = definition);
    Random random = new Random(1);
    for (int round = 0; round < 50; round++) {
      List<ReadRequest> requests = new ArrayList<>();
      for (int count = random.nextInt(ReadRequest.MAX_READ_COUNT); count >= 0; count--) {
        requests.add(
            new ReadRequest(
                new TableName("shop", "t" + random.nextInt(500)),
                List.of("c" + random.nextInt(3)),
                List.of(Key.of(1)),
                random.nextBoolean()));
      }

      int[] ids = tableIds.defineTables(requests);

      for (int index = 0; index < ids.length; index++) {
        ReadRequest request = requests.get(index);
        assertThat(bindings[ids[index]])
            .isEqualTo(
                new Message.DefineTable(
                    ids[index], request.table(), request.keyColumns(), request.isWhere()));
      }
    }
  }
}

package io.tidemark.client.internal.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.tidemark.protocol.TidemarkException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ExchangeTableTest {
  private record NumberedExchange(int number) implements Connection.Exchange {
    @Override
    public void onFrame(Connection connection, ByteBuf frame) {}

    @Override
    public void onFailure(Connection connection, TidemarkException error) {}
  }

  @Test
  void behavesLikeAMapWhileExchangesEndInAnyOrder() {
    Random random = new Random(1);
    ExchangeTable table = new ExchangeTable();
    Map<Integer, Connection.Exchange> expected = new HashMap<>();
    List<Integer> openIds = new ArrayList<>();
    int lastId = 0;
    for (int step = 0; step < 50_000; step++) {
      if (openIds.isEmpty() || random.nextInt(100) < 52) {
        var exchange = new NumberedExchange(step);
        int id = table.addExchange(exchange);
        assertThat(id).isGreaterThan(lastId);
        lastId = id;
        expected.put(id, exchange);
        openIds.add(id);
      } else {
        int id = openIds.remove(random.nextInt(openIds.size()));
        assertThat(table.removeExchange(id)).isSameAs(expected.remove(id));
        assertThat(table.removeExchange(id)).isNull();
      }
      int anyId = random.nextInt(-5, lastId + 5);
      assertThat(table.findExchange(anyId)).isSameAs(expected.get(anyId));
    }
    assertThat(table.listIds()).hasSizeGreaterThan(1_000).hasSameElementsAs(openIds);
  }
}

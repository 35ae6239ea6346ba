package io.tidemark.server.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.mysql.catalog.CachePolicy;
import io.tidemark.protocol.ChangeEvent;
import io.tidemark.protocol.EventBatch;
import io.tidemark.protocol.Operation;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.TransactionInfo;
import io.tidemark.protocol.row.Key;
import io.tidemark.protocol.row.Row;
import io.tidemark.server.change.CacheEffect;
import io.tidemark.server.change.CacheEffect.Cascade;
import io.tidemark.server.change.CacheEffect.InvalidateAll;
import io.tidemark.server.change.CacheEffect.InvalidateTable;
import io.tidemark.server.change.CacheEffect.PutRow;
import io.tidemark.server.change.DecodedTransaction;
import io.tidemark.server.change.EffectEncoder;
import io.tidemark.server.read.TestShard;
import io.tidemark.server.watermark.Watermarks;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;

class TransactionAssemblerTest {
  private static final CachePolicy POLICY =
      TestShard.POLICY.withCascadeColumns(Set.of(List.of("id"), List.of("id", "value")));
  private static final CacheEffect INVALIDATION =
      new InvalidateTable(TestShard.TABLE, InvalidateTable.Cause.UNLOGGED_CHANGE);

  private final Map<Long, DecodedTransaction> transactions = new HashMap<>();
  private final Watermarks node = new Watermarks();
  private final Watermarks gateway = new Watermarks();
  private final TransactionAssembler assembler = new TransactionAssembler(gateway, 4_000);
  private EffectEncoder encoder;

  @Test
  void reproducesTheEffectsOfTheNodeAcrossSubscriptions() {
    List<CacheEffect> effects =
        List.of(
            createPut(POLICY, "a"),
            new Cascade(
                TestShard.TABLE, Key.of(1).withColumnNames(List.of("id")), Cascade.Action.SET_NULL),
            createPut(new CachePolicy(POLICY.collations(), false, Set.of()), "b"),
            INVALIDATION,
            new InvalidateAll());
    subscribeAfter(0);
    deliverTransaction(1, effects);
    subscribeAfter(1);
    deliverTransaction(2, effects.subList(1, 3));

    assertThat(assembler.getDecoded(1).effects()).isEqualTo(effects);
    assertThat(assembler.getDecoded(2).effects()).isEqualTo(effects.subList(1, 3));
    assertThat(((Cascade) assembler.getDecoded(2).effects().get(0)).values().getColumnNames())
        .containsExactly("id");
    assertThat(gateway.visible().get()).isEqualTo(2);
  }

  @Test
  void invalidatesTheTableOfARowWithoutEffectsOrBeyondTheMemoryLimit() {
    subscribeAfter(0);
    CacheEffect small = createPut(POLICY, "a");
    deliverTransaction(1, List.of(small, createPut(POLICY, "x".repeat(4_000)), small));
    assertThat(assembler.getDecoded(1).effects())
        .containsExactly(small, INVALIDATION, INVALIDATION);

    encoder = new EffectEncoder(position -> null, node);
    deliverTransaction(2, List.of(small));
    assertThat(assembler.getDecoded(2).effects()).containsExactly(INVALIDATION);
  }

  @Test
  void forwardsAQuarantineUnlessTheSubscriptionStartsAfterIt() {
    subscribeAfter(0);
    node.quarantine().invalidateCachedRows();
    deliverTransaction(1, List.of());
    deliverTransaction(2, List.of());
    subscribeAfter(2);
    assertThat(gateway.getInvalidations().count()).isEqualTo(1);
    subscribeAfter(0);
    assertThat(gateway.getInvalidations().count()).isEqualTo(2);
  }

  private void subscribeAfter(long position) {
    encoder = new EffectEncoder(transactions::get, node);
    deliverEvents(position, List.of());
  }

  private void deliverTransaction(long position, List<CacheEffect> effects) {
    transactions.put(position, new DecodedTransaction(position, effects));
    List<ChangeEvent> events = new ArrayList<>();
    for (CacheEffect effect : effects) {
      Row row = effect instanceof PutRow put ? put.after() : null;
      events.add(
          new ChangeEvent(
              new Token(1, 0, position, events.size()),
              row == null ? Operation.CASCADE : Operation.CREATE,
              TestShard.TABLE,
              TestShard.SCHEMA,
              row == null ? null : row.getKey(),
              null,
              row,
              null,
              new TransactionInfo("", 0, effects.size())));
    }
    deliverEvents(position, events);
  }

  private void deliverEvents(long position, List<ChangeEvent> events) {
    Token resumeToken = Token.endOf(1, 0, position);
    Optional.ofNullable(encoder.encodeThrough(resumeToken)).ifPresent(assembler::addEffects);
    assembler.addBatch(new EventBatch(events, resumeToken, null));
  }

  private static CacheEffect createPut(CachePolicy policy, String value) {
    return new PutRow(
        TestShard.SCHEMA, policy, Key.of(1), null, Row.of(TestShard.SCHEMA, 1, value));
  }
}

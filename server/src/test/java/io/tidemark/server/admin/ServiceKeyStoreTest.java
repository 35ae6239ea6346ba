package io.tidemark.server.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.protocol.RetryableException;
import io.tidemark.protocol.row.TableName;
import io.tidemark.server.admin.ServiceKeyStore.Outcome;
import io.tidemark.server.config.Credentials;
import io.tidemark.server.security.ApiKeyRecord;
import io.tidemark.server.security.ApiKeys;
import io.tidemark.server.security.KeyQuota;
import io.tidemark.server.security.Principal;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ServiceKeyStoreTest {
  private final Credentials credentials = Credentials.generate();
  private final ApiKeys apiKeys = new ApiKeys(credentials);
  private final ServiceKeyStore store = new ServiceKeyStore(apiKeys);

  @Test
  void limitsKeyToItsTables() {
    createKey("search", "secret", "shop.orders", "catalog.*");
    Principal principal = apiKeys.authenticate("secret");

    assertThat(
            Stream.of(
                "shop.orders", "shop.Orders", "shop.payments", "catalog.items", "catalog2.items"))
        .filteredOn(table -> principal.canRead(TableName.parse(table)))
        .containsExactly("shop.orders", "catalog.items");
    assertThat(principal.isAdmin()).isFalse();
    assertThat(apiKeys.authenticate(credentials.apiKey()).isAdmin()).isFalse();
    assertThat(apiKeys.authenticate(credentials.adminKey()).isAdmin()).isTrue();
    assertThat(apiKeys.authenticate(ApiKeys.hashKey("secret"))).isNull();
  }

  @Test
  void shardsAgreeOnTheLatestQuotaAndDropItWithItsKey() {
    createKey("search", "secret", "shop.orders");
    Principal principal = apiKeys.authenticate("secret");
    var other = new ServiceKeyStore(new ApiKeys(credentials));
    var earlier = new KeyQuota(ApiKeys.hashKey("secret"), 1, 100, 0);
    var later = new KeyQuota(earlier.keyId(), 2, 5, 0);
    mergeChanges(other, store);
    setQuota(store, earlier);
    setQuota(other, later);
    assertThat(principal.getQuota()).isEqualTo(earlier);
    assertThat(store.getDigest()).isNotEqualTo(other.getDigest());

    mergeChanges(other, store);
    mergeChanges(store, other);
    store.restoreSnapshot(other.saveSnapshot());

    assertThat(principal.getQuota()).isEqualTo(later);
    assertThat(principal.isRevoked()).isFalse();
    assertThat(store.getDigest()).isEqualTo(other.getDigest());

    store.applyCommand(ServiceKeyStore.encodeRevocation("search"));
    assertThat(store.getKeyList().quotas()).isEmpty();
    assertThat(store.getKeyList().selectChanges(other.getKeyList()))
        .isEqualTo(ServiceKeyList.EMPTY);
  }

  @Test
  void revokesOnlyTheNamedKey() {
    createKey("search", "first", "*");
    createKey("billing", "second", "*");
    Principal search = apiKeys.authenticate("first");
    Principal billing = apiKeys.authenticate("second");

    store.applyCommand(ServiceKeyStore.encodeRevocation("search"));

    assertThat(search.isRevoked()).isTrue();
    assertThat(apiKeys.authenticate("first")).isNull();
    assertThat(billing.isRevoked()).isFalse();
    assertThat(apiKeys.authenticate("second")).isSameAs(billing);
  }

  @Test
  void acceptsRetryAndRejectsConflict() {
    assertThat(createKey("search", "first", "shop.orders")).isEqualTo(Outcome.CHANGED);
    assertThat(createKey("search", "first", "shop.orders")).isEqualTo(Outcome.UNCHANGED);
    assertThat(createKey("search", "second", "shop.orders")).isEqualTo(Outcome.CONFLICT);
    assertThat(createKey("billing", "first", "*")).isEqualTo(Outcome.CONFLICT);
  }

  @Test
  void replacesAllKeysFromSnapshot() {
    createKey("search", "first", "*");
    byte[] snapshot = store.saveSnapshot();
    store.applyCommand(ServiceKeyStore.encodeRevocation("search"));
    createKey("billing", "second", "*");

    store.restoreSnapshot(snapshot);

    assertThat(apiKeys.authenticate("first").getName()).isEqualTo("search");
    assertThat(apiKeys.authenticate("second")).isNull();
  }

  @Test
  void failsRetryablyWhileKeysAreNotCurrent() {
    createKey("search", "first", "*");
    Principal connected = apiKeys.authenticate("first");
    apiKeys.setCurrentCondition(() -> false);

    assertThatThrownBy(() -> apiKeys.authenticate("first")).isInstanceOf(RetryableException.class);
    assertThat(apiKeys.authenticate(credentials.adminKey()).findAccessError()).isNull();
    assertThat(connected.findAccessError()).isInstanceOf(RetryableException.class);

    apiKeys.setCurrentCondition(() -> true);
    assertThat(connected.findAccessError()).isNull();
  }

  @Test
  void onlyRevokedKeysAreRejectedWhileAShardIsUnreachable() {
    createKey("search", "first", "*");
    createKey("billing", "second", "*");
    store.applyCommand(ServiceKeyStore.encodeRevocation("search"));
    apiKeys.setCompleteCondition(() -> false);

    assertThat(apiKeys.authenticate("first")).isNull();
    assertThat(apiKeys.authenticate("second")).isNotNull();
    assertThatThrownBy(() -> apiKeys.authenticate("third")).isInstanceOf(RetryableException.class);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void shardsConvergeAndNoMergeRestoresARevokedKey(long seed) {
    Random random = new Random(seed);
    List<ServiceKeyStore> shards =
        Stream.generate(() -> new ServiceKeyStore(new ApiKeys(credentials))).limit(4).toList();
    Set<ApiKeyRecord> expectedKeys = new HashSet<>();
    for (int step = 0; step < 300; step++) {
      ServiceKeyStore shard = shards.get(random.nextInt(4));
      var key =
          new ApiKeyRecord(
              "key" + random.nextInt(30), ApiKeys.hashKey("secret" + step), List.of("*"));
      switch (random.nextInt(3)) {
        case 0 -> {
          if (ServiceKeyStore.decodeOutcome(shard.applyCommand(ServiceKeyStore.encodeCreation(key)))
              == Outcome.CHANGED) {
            expectedKeys.add(key);
          }
        }
        case 1 -> {
          shard.getKeyList().keys().stream()
              .filter(other -> other.name().equals(key.name()))
              .forEach(expectedKeys::remove);
          shard.applyCommand(ServiceKeyStore.encodeRevocation(key.name()));
        }
        default -> mergeChanges(shard, shards.get(random.nextInt(4)));
      }
    }

    for (int step = 0; step < 60; step++) {
      mergeChanges(shards.get((step + 1) % 4), shards.get(step % 4));
    }

    store.restoreSnapshot(shards.get(0).saveSnapshot());
    assertThat(store.getKeyList().keys()).containsExactlyInAnyOrderElementsOf(expectedKeys);
    assertThat(shards).extracting(ServiceKeyStore::getDigest).containsOnly(store.getDigest());
  }

  private static void setQuota(ServiceKeyStore target, KeyQuota quota) {
    target.applyCommand(
        ServiceKeyStore.encodeMerge(
            new ServiceKeyList(List.of(), Set.of(), List.of(), List.of(quota))));
  }

  private static void mergeChanges(ServiceKeyStore target, ServiceKeyStore source) {
    target.applyCommand(
        ServiceKeyStore.encodeMerge(target.getKeyList().selectChanges(source.getKeyList())));
  }

  @ParameterizedTest
  @CsvSource({"admin, *", "a b, *", "search, orders", "search, shop.order*", "search, *.orders"})
  void rejectsInvalidNameOrPattern(String name, String pattern) {
    assertThatThrownBy(() -> createKey(name, "secret", pattern))
        .isInstanceOf(IllegalArgumentException.class);
  }

  private Outcome createKey(String name, String key, String... tables) {
    ApiKeyRecord record = new ApiKeyRecord(name, ApiKeys.hashKey(key), List.of(tables));
    return ServiceKeyStore.decodeOutcome(
        store.applyCommand(ServiceKeyStore.encodeCreation(record)));
  }
}

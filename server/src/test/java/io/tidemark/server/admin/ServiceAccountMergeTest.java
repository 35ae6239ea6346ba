package io.tidemark.server.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.tidemark.mysql.control.AccountRole;
import io.tidemark.mysql.control.ServiceAccount;
import io.tidemark.server.admin.ServiceKeyStore.Outcome;
import io.tidemark.server.config.Credentials;
import io.tidemark.server.security.ApiKeys;
import java.nio.charset.StandardCharsets;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ServiceAccountMergeTest {
  private static final String PASSWORD_HASH = "$A$005$" + "a".repeat(63);

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void shardsConvergeToTheAccountsThatNoneDropped(long seed) {
    Random random = new Random(seed);
    List<ServiceKeyStore> stores = List.of(createStore(), createStore(), createStore());
    Set<ServiceAccount> expectedAccounts = new HashSet<>();
    for (int step = 0; step < 200; step++) {
      ServiceKeyStore store = stores.get(random.nextInt(3));
      String name = "service" + random.nextInt(8);
      Set<String> existingIds = store.getKeyList().findAccountIds(name);
      switch (random.nextInt(4)) {
        case 0 -> mergeStore(stores.get(random.nextInt(3)), store);
        case 1 -> {
          store.applyCommand(ServiceKeyStore.encodeAccountDrop(name));
          expectedAccounts.removeIf(account -> existingIds.contains(account.id()));
        }
        default -> {
          String id = new UUID(random.nextLong(), step).toString();
          var account = new ServiceAccount(id, name, AccountRole.READER, PASSWORD_HASH);
          byte[] result = store.applyCommand(ServiceKeyStore.encodeAccountCreation(account));
          assertThat(ServiceKeyStore.decodeOutcome(result))
              .isEqualTo(existingIds.isEmpty() ? Outcome.CHANGED : Outcome.ACCOUNT_CONFLICT);
          if (existingIds.isEmpty()) {
            expectedAccounts.add(account);
          }
        }
      }
    }

    stores.forEach(source -> stores.forEach(target -> mergeStore(source, target)));
    ServiceKeyStore restored = createStore();
    restored.restoreSnapshot(stores.get(0).saveSnapshot());

    assertThat(restored.getKeyList().accounts()).hasSameElementsAs(expectedAccounts);
    assertThat(stores).map(ServiceKeyStore::getKeyList).containsOnly(restored.getKeyList());
    assertThat(restored.getKeyList().listEffectiveAccounts())
        .map(ServiceAccount::name)
        .doesNotHaveDuplicates();
  }

  @Test
  void snapshotOmitsAnEmptyAccountList() {
    assertThat(new String(createStore().saveSnapshot(), StandardCharsets.UTF_8))
        .isEqualTo("{\"keys\":[],\"revoked_hashes\":[]}");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "o'neil",
        "a\\",
        "a@b",
        "a%",
        "a b",
        "a\n",
        "é",
        "tidemark_node",
        "mysql.sys",
        "a23456789012345678901234567890123"
      })
  void rejectsInvalidName(String name) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> ServiceAccount.create(name, AccountRole.READER, "p".repeat(16)))
        .withMessageContaining("account name");
  }

  private static void mergeStore(ServiceKeyStore source, ServiceKeyStore target) {
    if (!source.getDigest().equals(target.getDigest())) {
      target.applyCommand(
          ServiceKeyStore.encodeMerge(target.getKeyList().selectChanges(source.getKeyList())));
    }
  }

  private static ServiceKeyStore createStore() {
    return new ServiceKeyStore(new ApiKeys(Credentials.generate()));
  }
}

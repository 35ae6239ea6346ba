package io.tidemark.server.admin;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.tidemark.mysql.control.ServiceAccount;
import io.tidemark.protocol.json.Json;
import io.tidemark.server.log.ReplicatedState;
import io.tidemark.server.security.ApiKeyRecord;
import io.tidemark.server.security.ApiKeys;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The services' API keys and MySQL accounts of one shard. They are replicated through the shard's
 * log, so a node that was down during a revocation learns of it before it serves. Thread-safe.
 */
public final class ServiceKeyStore implements ReplicatedState {
  /** The name under which this state is registered with the consensus layer. */
  public static final String STATE_NAME = "api-keys";

  static final int MAX_KEY_COUNT = 2000;
  static final int MAX_ACCOUNT_COUNT = 1000;
  static final int MAX_REVOKED_COUNT = 100_000;

  private static final Logger LOGGER = LoggerFactory.getLogger(ServiceKeyStore.class);

  /** The result of a command. */
  enum Outcome {
    CHANGED,
    UNCHANGED,
    CONFLICT,
    TOO_MANY_KEYS,
    ACCOUNT_CONFLICT,
    TOO_MANY_ACCOUNTS,
    UNKNOWN_COMMAND
  }

  /**
   * The JSON format of a command in the log. Exactly one of its nullable components is set.
   *
   * @param recordsHash whether {@code revoke} also keeps other shards from restoring the key
   */
  record KeyCommand(
      @Nullable ApiKeyRecord create,
      @Nullable String revoke,
      @Nullable ServiceKeyList merge,
      boolean recordsHash,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable ServiceAccount createAccount,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String dropAccount) {}

  private final ApiKeys apiKeys;
  private ServiceKeyList keyList = ServiceKeyList.EMPTY;
  private String digest = computeDigest(keyList);

  /** Creates an empty store that keeps {@code apiKeys} up to date. */
  public ServiceKeyStore(ApiKeys apiKeys) {
    this.apiKeys = apiKeys;
  }

  static byte[] encodeCreation(ApiKeyRecord key) {
    return encodeJson(new KeyCommand(key, null, null, false, null, null));
  }

  static byte[] encodeRevocation(String name) {
    return encodeJson(new KeyCommand(null, name, null, true, null, null));
  }

  static byte[] encodeMerge(ServiceKeyList changes) {
    return encodeJson(new KeyCommand(null, null, changes, false, null, null));
  }

  static byte[] encodeAccountCreation(ServiceAccount account) {
    return encodeJson(new KeyCommand(null, null, null, false, account, null));
  }

  static byte[] encodeAccountDrop(String name) {
    return encodeJson(new KeyCommand(null, null, null, false, null, name));
  }

  static Outcome decodeOutcome(byte[] result) {
    return Outcome.valueOf(new String(result, StandardCharsets.UTF_8));
  }

  synchronized ServiceKeyList getKeyList() {
    return keyList;
  }

  /** Returns a value that is equal on the shards whose lists are equal. */
  synchronized String getDigest() {
    return digest;
  }

  @Override
  public synchronized byte[] applyCommand(byte[] encodedCommand) {
    Outcome outcome = Outcome.UNKNOWN_COMMAND;
    try {
      KeyCommand command = Json.MAPPER.readValue(encodedCommand, KeyCommand.class);
      if (command.create() != null) {
        outcome = createKey(command.create());
      } else if (command.revoke() != null) {
        outcome = revokeKey(command.revoke(), command.recordsHash());
      } else if (command.merge() != null) {
        outcome = setKeyList(keyList.mergeWith(command.merge()));
      } else if (command.createAccount() != null) {
        outcome = createAccount(command.createAccount());
      } else if (command.dropAccount() != null) {
        var revocations =
            new ServiceKeyList(List.of(), keyList.findAccountIds(command.dropAccount()));
        outcome = setKeyList(keyList.mergeWith(revocations));
      }
    } catch (IOException e) {
      LOGGER.error("Cannot decode an API key command of {} bytes", encodedCommand.length, e);
    }

    return outcome.name().getBytes(StandardCharsets.UTF_8);
  }

  private Outcome createKey(ApiKeyRecord key) {
    if (keyList.keys().contains(key)) {
      return Outcome.UNCHANGED;
    }
    ServiceKeyList merged = keyList.mergeWith(new ServiceKeyList(List.of(key), null));
    if (merged.equals(keyList) || !keyList.findHashes(key.name()).isEmpty()) {
      return Outcome.CONFLICT;
    }
    if (keyList.keys().size() >= MAX_KEY_COUNT
        || keyList.listRevokedHashes().size() >= MAX_REVOKED_COUNT) {
      return Outcome.TOO_MANY_KEYS;
    }
    return setKeyList(merged);
  }

  private Outcome createAccount(ServiceAccount account) {
    if (keyList.accounts().contains(account)) {
      return Outcome.UNCHANGED;
    }
    ServiceKeyList changes =
        keyList.selectChanges(new ServiceKeyList(List.of(), null, List.of(account)));
    if (changes.accounts().isEmpty() || !keyList.findAccountIds(account.name()).isEmpty()) {
      return Outcome.ACCOUNT_CONFLICT;
    }
    if (keyList.accounts().size() >= MAX_ACCOUNT_COUNT
        || keyList.listRevokedHashes().size() >= MAX_REVOKED_COUNT) {
      return Outcome.TOO_MANY_ACCOUNTS;
    }
    return setKeyList(keyList.mergeWith(changes));
  }

  private Outcome revokeKey(String name, boolean recordsHash) {
    ServiceKeyList merged =
        keyList.mergeWith(new ServiceKeyList(List.of(), keyList.findHashes(name)));
    return setKeyList(
        recordsHash ? merged : new ServiceKeyList(merged.keys(), keyList.revokedHashes()));
  }

  private Outcome setKeyList(ServiceKeyList newList) {
    if (newList.equals(keyList)) {
      return Outcome.UNCHANGED;
    }
    keyList = newList;
    digest = computeDigest(newList);
    apiKeys.setQuotas(newList.quotas());
    apiKeys.setServiceKeys(newList.keys());
    apiKeys.setRevokedHashes(newList.listRevokedHashes());
    return Outcome.CHANGED;
  }

  private static String computeDigest(ServiceKeyList list) {
    Stream<String> ids =
        Stream.concat(
            list.keys().stream().map(ApiKeyRecord::sha256),
            list.accounts().stream().map(ServiceAccount::id));
    return ApiKeys.hashKey(
        ids.toList() + " " + list.revokedHashes() + (list.quotas().isEmpty() ? "" : list.quotas()));
  }

  @Override
  public synchronized byte[] saveSnapshot() {
    return encodeJson(keyList);
  }

  @Override
  public synchronized void restoreSnapshot(byte[] snapshot) {
    try {
      setKeyList(
          ServiceKeyList.EMPTY.mergeWith(Json.MAPPER.readValue(snapshot, ServiceKeyList.class)));
    } catch (IOException e) {
      throw new UncheckedIOException("cannot decode the API key snapshot", e);
    }
  }

  private static byte[] encodeJson(Object value) {
    return Json.MAPPER.valueToTree(value).toString().getBytes(StandardCharsets.UTF_8);
  }
}

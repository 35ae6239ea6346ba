package io.tidemark.server.admin;

import io.tidemark.protocol.json.Json;
import io.tidemark.server.log.ReplicatedState;
import io.tidemark.server.security.ApiKeyRecord;
import io.tidemark.server.security.ApiKeys;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The services' API keys of one shard. They are replicated through the shard's log, so a node that
 * was down during a revocation learns of it before it serves. Thread-safe.
 */
public final class ServiceKeyStore implements ReplicatedState {
  /** The name under which this state is registered with the consensus layer. */
  public static final String STATE_NAME = "api-keys";

  static final int MAX_KEY_COUNT = 2000;

  private static final Logger LOGGER = LoggerFactory.getLogger(ServiceKeyStore.class);

  /** The result of a command. */
  enum Outcome {
    CHANGED,
    UNCHANGED,
    CONFLICT,
    TOO_MANY_KEYS,
    UNKNOWN_COMMAND
  }

  /** The JSON format of a command in the log. Exactly one component is set. */
  record KeyCommand(@Nullable ApiKeyRecord create, @Nullable String revoke) {}

  private final ApiKeys apiKeys;
  private final SortedMap<String, ApiKeyRecord> keysByName = new TreeMap<>();

  /** Creates an empty store that keeps {@code apiKeys} up to date. */
  public ServiceKeyStore(ApiKeys apiKeys) {
    this.apiKeys = apiKeys;
  }

  static byte[] encodeCreation(ApiKeyRecord key) {
    return encodeJson(new KeyCommand(key, null));
  }

  static byte[] encodeRevocation(String name) {
    return encodeJson(new KeyCommand(null, name));
  }

  static Outcome decodeOutcome(byte[] result) {
    return Outcome.valueOf(new String(result, StandardCharsets.UTF_8));
  }

  synchronized List<ApiKeyRecord> getKeys() {
    return List.copyOf(keysByName.values());
  }

  @Override
  public synchronized byte[] applyCommand(byte[] encodedCommand) {
    Outcome outcome = Outcome.UNKNOWN_COMMAND;
    try {
      KeyCommand command = Json.MAPPER.readValue(encodedCommand, KeyCommand.class);
      if (command.create() != null) {
        outcome = createKey(command.create());
      } else if (command.revoke() != null) {
        outcome = keysByName.remove(command.revoke()) == null ? Outcome.UNCHANGED : Outcome.CHANGED;
      }
    } catch (IOException e) {
      LOGGER.error("Cannot decode an API key command of {} bytes", encodedCommand.length, e);
    }
    if (outcome == Outcome.CHANGED) {
      apiKeys.setServiceKeys(keysByName.values());
    }
    return outcome.name().getBytes(StandardCharsets.UTF_8);
  }

  private Outcome createKey(ApiKeyRecord key) {
    for (ApiKeyRecord existing : keysByName.values()) {
      if (existing.name().equals(key.name()) || existing.sha256().equals(key.sha256())) {
        return existing.equals(key) ? Outcome.UNCHANGED : Outcome.CONFLICT;
      }
    }
    if (keysByName.size() >= MAX_KEY_COUNT) {
      return Outcome.TOO_MANY_KEYS;
    }
    keysByName.put(key.name(), key);
    return Outcome.CHANGED;
  }

  @Override
  public byte[] saveSnapshot() {
    return encodeJson(new ServiceKeyList(getKeys()));
  }

  @Override
  public synchronized void restoreSnapshot(byte[] snapshot) {
    try {
      List<ApiKeyRecord> keys = Json.MAPPER.readValue(snapshot, ServiceKeyList.class).keys();
      keysByName.clear();
      keys.forEach(key -> keysByName.put(key.name(), key));
      apiKeys.setServiceKeys(keys);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot decode the API key snapshot", e);
    }
  }

  private static byte[] encodeJson(Object value) {
    return Json.MAPPER.valueToTree(value).toString().getBytes(StandardCharsets.UTF_8);
  }
}

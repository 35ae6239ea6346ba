package io.tidemark.server.group;

import io.tidemark.protocol.GroupControl;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.json.Json;
import io.tidemark.server.group.GroupCommand.CommandType;
import io.tidemark.server.log.ReplicatedState;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The owners and offsets of one shard's consumer groups, replicated through its log. Epochs are
 * checked here, in log order, so a former owner cannot commit whatever any leader believes.
 * Thread-safe.
 */
public final class GroupStore implements ReplicatedState {
  /** The name in the log. Its suffix is the version of the command and snapshot formats. */
  public static final String STATE_NAME = "groups-v1";

  record Snapshot(long lastEpoch, List<GroupRecord> groups) {}

  private final Map<String, GroupRecord> groups = new TreeMap<>();
  private long lastEpoch;

  /** Returns the record of {@code group}, with epoch 0 if the group does not exist. */
  synchronized GroupRecord getGroup(String group) {
    return groups.getOrDefault(
        group, new GroupRecord(group, null, null, 0, null, null, 0, null, null, null, null));
  }

  synchronized List<GroupRecord> listGroups() {
    return List.copyOf(groups.values());
  }

  /** Applies a batch; the result has one byte per command, 1 if it took effect. */
  @Override
  public synchronized byte[] applyCommand(byte[] batch) {
    GroupCommand[] commands = Json.fromBytes(batch, GroupCommand[].class);
    byte[] results = new byte[commands.length];
    for (int index = 0; index < commands.length; index++) {
      results[index] = (byte) (applyChange(commands[index]) ? 1 : 0);
    }
    return results;
  }

  @Override
  public synchronized byte[] saveSnapshot() {
    return Json.toBytes(new Snapshot(lastEpoch, listGroups()));
  }

  @Override
  public synchronized void restoreSnapshot(byte[] bytes) {
    Snapshot snapshot = Json.fromBytes(bytes, Snapshot.class);
    lastEpoch = snapshot.lastEpoch();
    groups.clear();
    snapshot.groups().forEach(group -> groups.put(group.group(), group));
  }

  private boolean applyChange(GroupCommand command) {
    String name = command.group();
    GroupRecord current = getGroup(name);
    boolean isAllowed =
        switch (command.type()) {
          case ASSIGN, DELETE, UPDATE -> current.epoch() == command.epoch();
          case INITIALIZE, COMMIT, RELEASE -> current.isOwnedBy(command.member(), command.epoch());
          case RESET -> true;
        };
    if (isAllowed) {
      groups.compute(name, (unused, previous) -> computeNextRecord(current, command));
    }
    return isAllowed;
  }

  private @Nullable GroupRecord computeNextRecord(GroupRecord current, GroupCommand command) {
    CommandType type = command.type();
    if (type == CommandType.DELETE) {
      return null;
    }
    String offset =
        switch (type) {
          case INITIALIZE -> current.offset() == null ? command.offset() : current.offset();
          case RESET, UPDATE -> command.offset() == null ? current.offset() : command.offset();
          default -> selectLaterOffset(current.offset(), command.offset());
        };
    GroupControl control = Objects.requireNonNullElse(command.control(), current.resolveControl());
    if (type == CommandType.RESET && command.offset() != null) {
      control = control.withoutSkippedTokens();
    }
    boolean replacesTables = type == CommandType.RESET || current.tables() == null;
    boolean keepsEpoch = type == CommandType.INITIALIZE || type == CommandType.COMMIT;
    return new GroupRecord(
        current.group(),
        command.keyName() == null ? current.keyName() : command.keyName(),
        keepsEpoch || type == CommandType.ASSIGN ? command.member() : null,
        keepsEpoch ? current.epoch() : ++lastEpoch,
        offset,
        replacesTables ? command.tables() : current.tables(),
        current.epoch() == 0 ? command.timeMs() : current.creationTimeMs(),
        current.epoch() == 0 ? command.creationPosition() : current.creationPosition(),
        type == CommandType.RESET && command.offset() != null
            ? Long.valueOf(command.timeMs())
            : current.resetTimeMs(),
        replacesTables ? command.select() : current.select(),
        control.equals(GroupControl.NONE) ? null : control);
  }

  /** A retried commit can arrive after a newer one. */
  private static @Nullable String selectLaterOffset(
      @Nullable String stored, @Nullable String proposed) {
    Token storedToken = GroupRecord.parseToken(stored);
    Token proposedToken = GroupRecord.parseToken(proposed);
    return proposedToken == null || (storedToken != null && storedToken.isAfter(proposedToken))
        ? stored
        : proposed;
  }
}

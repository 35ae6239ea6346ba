package io.tidemark.server.group;

import org.jspecify.annotations.Nullable;

/**
 * A validated change to one group, as the log stores it. Immutable.
 *
 * @param epoch the group's expected current epoch, 0 for a new group; a reset ignores it
 */
record GroupCommand(
    CommandType type,
    String group,
    @Nullable String keyName,
    @Nullable String member,
    long epoch,
    @Nullable String offset) {

  enum CommandType {
    ASSIGN,
    COMMIT,
    RELEASE,
    RESET,
    DELETE
  }
}

package io.tidemark.server.group;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.tidemark.protocol.GroupControl;
import io.tidemark.protocol.Selection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A validated change to one group, as the log stores it. Immutable.
 *
 * @param epoch the group's expected current epoch, 0 for a new group; a reset ignores it
 * @param tables replace the group's tables in a reset, and otherwise only unknown ones
 * @param timeMs the time of a reset, and the creation time of a group that this command creates
 * @param creationPosition the primary's visible position, for a group that this command creates
 * @param select accompanies {@code tables}; it needs {@code LOG_FORMAT_3}
 * @param control the new state, in an update
 */
record GroupCommand(
    CommandType type,
    String group,
    @Nullable String keyName,
    @Nullable String member,
    long epoch,
    @Nullable String offset,
    @Nullable List<String> tables,
    long timeMs,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long creationPosition,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Selection select,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable GroupControl control) {

  enum CommandType {
    ASSIGN,
    /** Stores the offset only if the group has none. */
    INITIALIZE,
    COMMIT,
    RELEASE,
    RESET,
    DELETE,
    /** Fences the owner, and stores the control and any offset. It needs {@code LOG_FORMAT_3}. */
    UPDATE
  }
}

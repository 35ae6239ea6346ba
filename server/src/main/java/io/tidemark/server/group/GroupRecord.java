package io.tidemark.server.group;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.tidemark.protocol.GroupControl;
import io.tidemark.protocol.Selection;
import io.tidemark.protocol.StartPosition;
import io.tidemark.protocol.TableSets;
import io.tidemark.protocol.Token;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The replicated state of one group on one shard. Immutable.
 *
 * @param keyName the API key that uses the group
 * @param epoch unique among all ownerships on this shard, also of deleted groups
 * @param offset the text of a {@link StartPosition}
 * @param tables the tables that the offset is for, as {@link TableSets} lists them; null if unknown
 * @param creationTimeMs 0 if the group is older than this field
 * @param creationPosition the primary's visible position at the creation; null if not recorded
 * @param resetTimeMs when the offset was last reset; null if no reset is recorded
 * @param select the rows and columns of {@code tables}, or null for all of them
 * @param control null for {@link GroupControl#NONE}
 */
record GroupRecord(
    String group,
    @Nullable String keyName,
    @Nullable String owner,
    long epoch,
    @Nullable String offset,
    @Nullable List<String> tables,
    long creationTimeMs,
    @Nullable Long creationPosition,
    @Nullable Long resetTimeMs,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Selection select,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable GroupControl control) {

  GroupControl resolveControl() {
    return control == null ? GroupControl.NONE : control;
  }

  boolean isOwnedBy(@Nullable String member, long memberEpoch) {
    return owner != null && owner.equals(member) && epoch == memberEpoch;
  }

  GroupRecord withoutOwner() {
    return new GroupRecord(
        group,
        keyName,
        null,
        epoch,
        offset,
        tables,
        creationTimeMs,
        creationPosition,
        resetTimeMs,
        select,
        control);
  }

  GroupRecord withOffset(@Nullable String newOffset) {
    return new GroupRecord(
        group,
        keyName,
        owner,
        epoch,
        newOffset,
        tables,
        creationTimeMs,
        creationPosition,
        resetTimeMs,
        select,
        control);
  }

  static @Nullable Token parseToken(@Nullable String offset) {
    return offset == null ? null : StartPosition.parse(offset).getLogToken();
  }
}

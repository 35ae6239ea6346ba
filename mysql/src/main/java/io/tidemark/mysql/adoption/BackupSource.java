package io.tidemark.mysql.adoption;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The copy from which a backup was taken. Immutable.
 *
 * @param token the end of a position that the backup contains; it can contain later ones too
 * @param mayBeStale whether no majority confirmed that {@code token} covers all acknowledged writes
 * @param mysqlOptions the cluster's {@code mysql_options}
 * @param placement the cluster's machines; null in a backup of an earlier release
 */
public record BackupSource(
    int shard,
    String nodeId,
    long position,
    String token,
    boolean mayBeStale,
    Map<String, String> mysqlOptions,
    @Nullable Placement placement) {}

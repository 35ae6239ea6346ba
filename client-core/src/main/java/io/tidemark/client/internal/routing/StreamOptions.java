package io.tidemark.client.internal.routing;

import io.tidemark.protocol.Selection;
import io.tidemark.protocol.row.Key;
import io.tidemark.protocol.row.TableName;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The settings that the shard streams of one subscription share. Immutable.
 *
 * @param tables empty for all tables
 * @param bufferBytes the limit on received, unconsumed bytes per shard
 * @param effectListener receives the encoded cache effects, for a gateway
 * @param quotaKeyName the API key whose quota a snapshot uses, for a gateway
 * @param selection the rows and columns of {@code tables}, or null for all of them
 */
public record StreamOptions(
    List<TableName> tables,
    boolean keysOnly,
    int bufferBytes,
    @Nullable Consumer<Key> effectListener,
    @Nullable String quotaKeyName,
    @Nullable Selection selection) {}

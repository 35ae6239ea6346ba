package io.tidemark.server.log;

import io.tidemark.mysql.catalog.Catalog;
import io.tidemark.mysql.gtid.GtidSet;

/**
 * The first entry of a shard's log, which defines position 0. Immutable.
 *
 * @param historyId the id of the first history in the {@link Lineage}
 * @param baseGtidSet the seed server's {@code gtid_executed} at position 0
 * @param hasBaseData whether the seed server held data at position 0, so that other nodes must
 *     clone
 * @param catalog holds until the first capture logs one. Only earlier releases wrote any table
 */
public record Genesis(long historyId, GtidSet baseGtidSet, boolean hasBaseData, Catalog catalog) {}

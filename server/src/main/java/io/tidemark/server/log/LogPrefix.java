package io.tidemark.server.log;

import io.tidemark.mysql.gtid.GtidSet;

/**
 * A prefix of the committed log. Immutable.
 *
 * @param position the position of the prefix's last transaction, or 0 if it has none
 * @param gtidSet the base GTID set plus the GTIDs of positions 1 to {@code position}
 */
public record LogPrefix(long position, GtidSet gtidSet) {}

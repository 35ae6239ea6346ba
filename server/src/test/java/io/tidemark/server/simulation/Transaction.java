package io.tidemark.server.simulation;

import io.tidemark.mysql.gtid.Gtid;
import java.util.List;

/**
 * A transaction that sets the version column of {@code keys} to its id, or deletes those rows. A
 * DDL does so without row images. The id is unique, whereas a rewound GTID is used again.
 */
record Transaction(long id, Gtid gtid, List<Integer> keys, boolean isDelete, boolean isDdl) {
  long getVersion() {
    return isDelete ? TableState.ABSENT : id;
  }
}

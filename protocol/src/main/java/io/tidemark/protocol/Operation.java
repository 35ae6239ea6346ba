package io.tidemark.protocol;

/** The kind of change that an event describes. */
public enum Operation {
  /** An inserted row, or the second half of a primary key change. */
  CREATE("c", 1),
  /** An updated row whose primary key is unchanged. */
  UPDATE("u", 2),
  /** A deleted row, or the first half of a primary key change. */
  DELETE("d", 3),
  /** An existing row, delivered by a snapshot. */
  READ("r", 4),
  /** All rows of the table were removed. */
  TRUNCATE("t", 5),
  /** A schema change. */
  DDL("ddl", 6),
  /** A foreign key cascade may have changed rows of the table, which MySQL does not log. */
  CASCADE("cascade", 7);

  private static final Operation[] VALUES = values();

  private final String jsonName;
  private final int wireId;

  Operation(String jsonName, int wireId) {
    this.jsonName = jsonName;
    this.wireId = wireId;
  }

  /** Returns the operation with {@code wireId}, or throws {@link IllegalArgumentException}. */
  public static Operation fromWireId(int wireId) {
    for (Operation operation : VALUES) {
      if (operation.wireId == wireId) {
        return operation;
      }
    }
    throw new IllegalArgumentException("unknown operation id " + wireId);
  }

  /** Returns the value of the JSON field {@code op}. */
  public String getJsonName() {
    return jsonName;
  }

  /** Returns the id in the binary protocol. */
  public int getWireId() {
    return wireId;
  }
}

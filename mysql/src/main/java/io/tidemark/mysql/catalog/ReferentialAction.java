package io.tidemark.mysql.catalog;

/** What InnoDB does to child rows when their parent row is deleted or updated. Immutable. */
public enum ReferentialAction {
  /** RESTRICT, NO ACTION or SET DEFAULT, none of which changes a child row in InnoDB. */
  NONE,
  CASCADE,
  SET_NULL
}

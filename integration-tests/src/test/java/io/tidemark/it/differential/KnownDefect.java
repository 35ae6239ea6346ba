package io.tidemark.it.differential;

/**
 * The stored generated values of keyless rows that no applier can address differ, as
 * docs/mysql-defects.md describes. It is counted, and ends its schema's run.
 */
final class KnownDefect extends RuntimeException {
  private static final long serialVersionUID = 1;

  KnownDefect(String detail) {
    super(detail);
  }
}

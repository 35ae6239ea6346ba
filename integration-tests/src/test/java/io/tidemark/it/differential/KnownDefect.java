package io.tidemark.it.differential;

/** A difference that docs/mysql-defects.md lists. It is counted, and ends its schema's run. */
final class KnownDefect extends RuntimeException {
  private static final long serialVersionUID = 1;
  private final String kind;

  KnownDefect(String kind, String detail) {
    super(kind + ": " + detail);
    this.kind = kind;
  }

  String getKind() {
    return kind;
  }
}

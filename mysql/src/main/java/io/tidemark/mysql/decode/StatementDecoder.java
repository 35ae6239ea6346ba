package io.tidemark.mysql.decode;

import io.tidemark.mysql.binlog.QueryEvent;
import io.tidemark.mysql.catalog.CachePolicy;
import io.tidemark.mysql.catalog.Catalog;
import io.tidemark.mysql.catalog.SystemDatabases;
import io.tidemark.mysql.sql.SqlTokenizer;
import io.tidemark.protocol.Operation;
import io.tidemark.protocol.row.TableName;
import io.tidemark.protocol.row.TableSchema;
import java.nio.charset.StandardCharsets;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;

/**
 * Decodes a logged statement into one DDL or TRUNCATE change for each table that it affects. Only
 * statements about schema objects give changes, and no error message quotes a statement, because
 * account statements contain password hashes. The static entry point is thread-safe.
 */
public final class StatementDecoder {
  private static final String UNRECOGNIZED_STATEMENT = "/* unrecognized statement */";

  private final SqlTokenizer tokens;
  private final String defaultDatabase;
  private final Catalog catalog;
  private final Set<TableName> targets = new LinkedHashSet<>();
  private boolean isRecognized = true;
  private String objectType = "";

  private StatementDecoder(SqlTokenizer tokens, String defaultDatabase, Catalog catalog) {
    this.tokens = tokens;
    this.defaultDatabase = defaultDatabase;
    this.catalog = catalog;
  }

  static void decodeChanges(QueryEvent event, Catalog catalog, Queue<Change> changes) {
    if (event.isTransactionControl()) {
      // MySQL logs rolled-back rows only after a change to a non-transactional table.
      if (event.getStatement(StandardCharsets.ISO_8859_1).startsWith("ROLLBACK")) {
        throw new IllegalArgumentException(
            "the transaction logs a ROLLBACK; all tables must use InnoDB");
      }
      return;
    }
    SqlTokenizer tokens = event.createTokenizer();
    boolean isTruncate = tokens.peekKeyword().equals("TRUNCATE");
    boolean isOptimize = tokens.peekKeyword().equals("OPTIMIZE");
    StatementDecoder decoder = new StatementDecoder(tokens, event.getDatabase(), catalog);
    List<TableName> tables = decoder.parseTargets();
    String sql = decoder.isRecognized ? tokens.getSql() : UNRECOGNIZED_STATEMENT;
    if (isOptimize) {
      tables.stream()
          .filter(table -> catalog.getTableDefinition(table).canChangeInRebuild())
          .map(table -> new TableSchema(table, List.of(), List.of()))
          .forEach(schema -> changes.add(RowsEventReader.createUndeterminedCascade(schema)));
      return;
    }
    tables.stream()
        .map(
            table ->
                new Change(
                    isTruncate ? Operation.TRUNCATE : Operation.DDL,
                    new TableSchema(table, List.of(), List.of()),
                    null,
                    null,
                    null,
                    isTruncate ? null : sql,
                    CachePolicy.NONE))
        .forEach(changes::add);
  }

  /** Returns the tables of the changes of {@code event}. An empty name stands for a database. */
  public static List<TableName> findTables(QueryEvent event, Catalog catalog) {
    return new StatementDecoder(event.createTokenizer(), event.getDatabase(), catalog)
        .parseTargets();
  }

  /** Returns false if {@link #findTables} can only guess the database of {@code event}. */
  public static boolean isRecognized(QueryEvent event, Catalog catalog) {
    var decoder = new StatementDecoder(event.createTokenizer(), event.getDatabase(), catalog);
    decoder.parseStatement();
    return decoder.isRecognized;
  }

  /** A statement's object type, such as {@code VIEW}, and its tables as the text names them. */
  record Targets(String objectType, List<TableName> tables) {}

  /** Parses a statement without its session. An unqualified name has an empty database. */
  static Targets parseText(SqlTokenizer tokens) {
    var decoder = new StatementDecoder(tokens, "", Catalog.EMPTY);
    decoder.parseStatement();
    return new Targets(decoder.objectType, List.copyOf(decoder.targets));
  }

  private List<TableName> parseTargets() {
    parseStatement();
    if (!isRecognized) {
      addDatabase(defaultDatabase);
    }
    return targets.stream().filter(table -> !SystemDatabases.contains(table.database())).toList();
  }

  private void parseStatement() {
    String verb = tokens.readKeyword();
    switch (verb) {
      case "CREATE", "ALTER", "DROP", "RENAME" -> {
        // Modifiers, such as UNIQUE or a DEFINER clause, precede the object type.
        boolean isParsed = false;
        while (!isParsed) {
          isParsed = parseObject(verb);
        }
      }
      case "TRUNCATE" -> {
        tokens.acceptKeyword("TABLE");
        addTarget(readQualifiedName());
      }
      case "OPTIMIZE" -> {
        tokens.skipToken(); // TABLE or TABLES.
        do {
          addTarget(readQualifiedName());
        } while (tokens.acceptKeyword(","));
      }
      case "GRANT", "REVOKE", "SET", "FLUSH", "ANALYZE", "REPAIR" -> {}
      case "INSERT", "UPDATE", "DELETE", "REPLACE" ->
          throw new IllegalArgumentException(
              "statement type '" + verb + "' is not supported; binlog_format must be ROW");
      default -> isRecognized = false;
    }
  }

  /** Consumes one keyword, and returns whether it was the type of the statement's object. */
  private boolean parseObject(String verb) {
    if (tokens.isAtEnd()) {
      isRecognized = false;
      return true;
    }
    objectType = tokens.readKeyword();
    switch (objectType) {
      case "TABLE", "TABLES" -> parseTables(verb);
      case "VIEW" -> parseNameList(verb);
      case "INDEX" -> parseIndex();
      case "TRIGGER" -> parseTrigger(verb);
      case "DATABASE", "SCHEMA" -> parseDatabase(verb);
      case "PROCEDURE", "FUNCTION", "EVENT", "LIBRARY" -> addDatabase(readObjectName().database());
      case "USER",
          "ROLE",
          "SERVER",
          "INSTANCE",
          "TABLESPACE",
          "LOGFILE",
          "RESOURCE",
          "REFERENCE" -> {}
      case "=" -> {
        tokens.skipToken(); // An algorithm or a definer, whose name may equal an object type.
        return false;
      }
      default -> {
        return false;
      }
    }
    return true;
  }

  private void parseTables(String verb) {
    parseNameList(verb);
    while (verb.equals("ALTER") && !tokens.isAtEnd()) {
      String keyword = tokens.readKeyword();
      if (keyword.equals("WITH") && tokens.acceptKeyword("TABLE")) {
        addTarget(readQualifiedName()); // EXCHANGE PARTITION.
      } else if (keyword.equals("RENAME")) {
        switch (tokens.peekKeyword()) {
          case "COLUMN", "INDEX", "KEY" -> {}
          case "TO", "AS", "=" -> {
            tokens.skipToken();
            addTarget(readQualifiedName());
          }
          default -> addTarget(readQualifiedName());
        }
      }
    }
  }

  private void parseNameList(String verb) {
    boolean isList = verb.equals("DROP") || verb.equals("RENAME");
    do {
      addTarget(readObjectName());
    } while (isList && (tokens.acceptKeyword(",") || tokens.acceptKeyword("TO")));
  }

  private void parseIndex() {
    tokens.skipPastKeyword("ON");
    addTarget(readQualifiedName());
  }

  private void parseTrigger(String verb) {
    String database = readObjectName().database();
    if (verb.equals("DROP")) {
      addDatabase(database);
    } else {
      tokens.skipPastKeyword("ON");
      addTarget(new TableName(database, readQualifiedName().table()));
    }
  }

  private void parseDatabase(String verb) {
    tokens.skipExistenceClause();
    String keyword = tokens.peekKeyword();
    String name = tokens.readIdentifier();
    // ALTER DATABASE may omit the name and start with an option.
    boolean isOption =
        Set.of("DEFAULT", "CHARACTER", "CHAR", "CHARSET", "COLLATE", "ENCRYPTION", "READ")
            .contains(keyword);
    addDatabase(verb.equals("ALTER") && isOption ? defaultDatabase : name);
  }

  private TableName readObjectName() {
    tokens.skipExistenceClause();
    return readQualifiedName();
  }

  private TableName readQualifiedName() {
    return tokens.readQualifiedName(defaultDatabase);
  }

  private void addDatabase(String database) {
    addTarget(new TableName(database, ""));
  }

  private void addTarget(TableName table) {
    targets.add(catalog.normalizeName(table));
  }
}

package io.tidemark.mysql.ddl;

import io.tidemark.mysql.binlog.BinlogEventReader;
import io.tidemark.mysql.binlog.BinlogFormatException;
import io.tidemark.mysql.binlog.QueryEvent;
import io.tidemark.mysql.catalog.Catalog;
import io.tidemark.mysql.catalog.CatalogReader;
import io.tidemark.mysql.decode.StatementDecoder;
import io.tidemark.mysql.sql.SqlTokenizer;
import io.tidemark.protocol.row.TableName;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;

/** The statement of a DDL transaction, and what its text shows. Immutable. */
public final class DdlStatement {
  private static final Set<String> MAINTENANCE_VERBS =
      Set.of("ANALYZE", "FLUSH", "OPTIMIZE", "REPAIR");

  /** A statement that adds, drops or renames a foreign key or one of its parts has one of these. */
  private static final Set<String> FOREIGN_KEY_KEYWORDS =
      Set.of("FOREIGN", "REFERENCES", "CONSTRAINT", "RENAME", "CHANGE");

  /** MODIFY can change the letter case of a column's name. */
  private static final Set<String> RENAME_KEYWORDS = Set.of("RENAME", "CHANGE", "MODIFY");

  private static final Set<String> PROGRAM_KEYWORDS = Set.of("TRIGGER", "FUNCTION", "PROCEDURE");

  private final QueryEvent query;
  private final boolean mayChangePrograms;
  private final boolean canChangeForeignKeys;
  private final boolean isAccountStatement;
  private final boolean mayRebuildAndRename;
  private final boolean mayRename;
  private final boolean dropsDatabase;
  private final boolean hasExactNames;
  private final List<TableName> tables;
  private final List<TableName> referencedTables = new ArrayList<>();

  /** Analyzes {@code query}, which must not be transaction control. */
  public DdlStatement(QueryEvent query, Catalog catalog) {
    this.query = query;
    SqlTokenizer tokens = query.createTokenizer();
    String verb = tokens.readKeyword();
    String objectType = tokens.readKeyword();
    isAccountStatement =
        Set.of("GRANT", "REVOKE", "SET").contains(verb)
            || Set.of("USER", "ROLE").contains(objectType);
    tables = new ArrayList<>(StatementDecoder.findTables(query, catalog));

    boolean hasComma = false;
    boolean hasProgramKeyword = PROGRAM_KEYWORDS.contains(objectType);
    boolean hasRenameKeyword = verb.equals("RENAME");
    boolean hasForeignKeyKeyword = verb.equals("RENAME");
    while (!tables.isEmpty() && !tokens.isAtEnd()) {
      String keyword = tokens.readKeyword();
      hasForeignKeyKeyword |= FOREIGN_KEY_KEYWORDS.contains(keyword);
      hasProgramKeyword |= PROGRAM_KEYWORDS.contains(keyword);
      hasComma |= keyword.equals(",");
      hasRenameKeyword |= RENAME_KEYWORDS.contains(keyword);
      if (keyword.equals("REFERENCES")) {
        referencedTables.add(
            catalog.normalizeName(tokens.readQualifiedName(tables.get(0).database())));
      }
    }
    canChangeForeignKeys = hasForeignKeyKeyword;
    mayRebuildAndRename = verb.equals("ALTER") && tables.size() > 1 && hasComma;
    mayRename = hasRenameKeyword;
    dropsDatabase = verb.equals("DROP") && Set.of("DATABASE", "SCHEMA").contains(objectType);
    mayChangePrograms = hasProgramKeyword || dropsDatabase;
    // MySQL can store a converted or generated name differently from its text in the statement.
    hasExactNames =
        StatementDecoder.isRecognized(query, catalog)
            && ((query.isUtf8() && !query.mayBeGeneratedCreateTable())
                || StandardCharsets.US_ASCII.newEncoder().canEncode(tables.toString()));
  }

  /**
   * Decodes the events of a DDL transaction, which may end after its statement.
   *
   * @throws BinlogFormatException if the statement is truncated or cannot be decoded
   */
  public static DdlStatement parse(byte[] eventBytes, Catalog catalog) {
    try (BinlogEventReader events = BinlogEventReader.of(eventBytes)) {
      QueryEvent query = QueryEvent.parse(events.readNextQuery());
      if (query.isTransactionControl()) {
        query = QueryEvent.parse(events.readNextQuery()); // BEGIN precedes CREATE TABLE ... SELECT.
      }
      return new DdlStatement(query, catalog);
    } catch (IllegalArgumentException e) {
      throw new BinlogFormatException("Cannot decode a DDL statement: " + e.getMessage(), e);
    }
  }

  /** Returns whether {@code query} is a statement that even a read-only server logs. */
  public static boolean isMaintenance(QueryEvent query) {
    return MAINTENANCE_VERBS.contains(query.createTokenizer().peekKeyword());
  }

  public QueryEvent getQuery() {
    return query;
  }

  /** Returns whether the statement changes accounts or privileges. */
  public boolean isAccountStatement() {
    return isAccountStatement;
  }

  /** Returns the tables that it changes or rebuilds, under their old and then their new names. */
  public List<TableName> getTables() {
    return Collections.unmodifiableList(tables);
  }

  /** Returns whether it is an ALTER TABLE that renames its table and has further clauses. */
  public boolean mayRebuildAndRename() {
    return mayRebuildAndRename;
  }

  /** Returns whether it may create or drop a trigger or routine. */
  public boolean mayChangePrograms() {
    return mayChangePrograms;
  }

  public boolean canChangeForeignKeys() {
    return canChangeForeignKeys;
  }

  /** Returns the parent tables of the foreign keys that it defines. */
  public List<TableName> getReferencedTables() {
    return Collections.unmodifiableList(referencedTables);
  }

  /** Marks all in {@code reader} that the statement can change. */
  public void markChanges(CatalogReader reader) {
    if (!hasExactNames) {
      reader.markAllChanged();
    }
    for (TableName table : tables) {
      // Other statements that name only a database concern its defaults or stored programs.
      if (dropsDatabase || !table.table().isEmpty()) {
        reader.markChanged(table);
      }
      if (mayRename) {
        reader.markReferencingKeys(table);
      }
    }
  }
}

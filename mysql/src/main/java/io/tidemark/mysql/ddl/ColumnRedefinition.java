package io.tidemark.mysql.ddl;

import static io.tidemark.mysql.catalog.ColumnConversion.ALL_COLUMNS;
import static java.util.Objects.requireNonNull;

import io.tidemark.mysql.binlog.QueryEvent;
import io.tidemark.mysql.catalog.Catalog;
import io.tidemark.mysql.catalog.ColumnConversion;
import io.tidemark.mysql.catalog.ColumnConversion.Effect;
import io.tidemark.mysql.catalog.ColumnSignature;
import io.tidemark.mysql.catalog.TableSignature;
import io.tidemark.mysql.decode.StatementDecoder;
import io.tidemark.mysql.sql.SqlTokenizer;
import io.tidemark.protocol.row.ColumnType;
import io.tidemark.protocol.row.TableName;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Derives the {@link ColumnConversion}s of a statement. Immutable. */
public final class ColumnRedefinition {
  /** The most tables whose definitions are read for a statement. Commits wait meanwhile. */
  public static final int MAX_TABLE_COUNT = 1_000;

  /** The most conversions that are logged with a statement. */
  public static final int MAX_CONVERSION_COUNT = 4_096;

  /** STRICT_TRANS_TABLES and STRICT_ALL_TABLES. */
  private static final long STRICT_MODES = 3L << 21;

  private static final long PAD_CHAR_TO_FULL_LENGTH = 1L << 31;

  private static final Set<String> NON_COLUMN_KEYWORDS =
      Set.of(
          "INDEX",
          "KEY",
          "PRIMARY",
          "FOREIGN",
          "CONSTRAINT",
          "CHECK",
          "PARTITION",
          "DEFAULT",
          "UNIQUE",
          "FULLTEXT",
          "SPATIAL");

  private final Set<String> convertedColumns = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
  private final Set<String> replacedColumns = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
  private final Set<String> addedColumns = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
  private final List<ColumnConversion> recomputations = new ArrayList<>();
  private final boolean isStrict;
  private final boolean padsCharValues;
  private final Catalog catalog;
  private final List<TableName> tables;

  /** For each name that the statement moves a table from or to, that table's former name. */
  private final Map<TableName, Optional<TableName>> sourcesByName = new LinkedHashMap<>();

  private boolean dropsTables;
  private boolean dropsDatabase;
  private boolean emptiesTable;
  private boolean exchangesPartition;
  private boolean transcodesText;
  private boolean convertsTextToBytes;

  /** Analyzes {@code query}, which may be any DDL statement that follows {@code catalog}. */
  public ColumnRedefinition(QueryEvent query, Catalog catalog) {
    this.catalog = catalog;
    isStrict = (query.getSqlMode() & STRICT_MODES) != 0;
    padsCharValues = (query.getSqlMode() & PAD_CHAR_TO_FULL_LENGTH) != 0;
    tables = StatementDecoder.findTables(query, catalog);
    if (tables.isEmpty()) {
      return;
    }
    SqlTokenizer tokens = query.createTokenizer();
    emptiesTable = tokens.peekKeyword().equals("TRUNCATE");
    switch (tokens.readKeyword() + " " + tokens.readKeyword()) {
      case "ALTER TABLE" -> parseClauses(tokens);
      case "RENAME TABLE", "RENAME TABLES" -> parseRenames(tokens, query.getDatabase());
      case "DROP TABLE", "DROP TABLES" -> {
        dropsTables = true;
        tables.forEach(table -> sourcesByName.put(table, Optional.empty()));
      }
      case "DROP DATABASE", "DROP SCHEMA" -> dropsDatabase = true;
      default -> {}
    }
    sourcesByName.entrySet().removeIf(move -> move.getValue().equals(Optional.of(move.getKey())));
    if (new TableAlteration(query.createTokenizer()).canComputeRows()) {
      for (TableName table : tables) {
        addColumns(
            table,
            catalog.getTableDefinition(table).sessionDependentColumns(),
            Effect.REPLACED,
            recomputations);
      }
    }
  }

  /** Returns the tables whose definitions {@link #listConversions} needs. */
  public Set<TableName> getRedefinedTables() {
    Set<TableName> redefinedTables = new LinkedHashSet<>(sourcesByName.keySet());
    if (altersColumns()) {
      redefinedTables.add(tables.get(0));
    }
    return redefinedTables;
  }

  /** Returns the conversions, given the {@code signatures} from before the statement. */
  public List<ColumnConversion> listConversions(Map<TableName, TableSignature> signatures) {
    List<ColumnConversion> conversions = new ArrayList<>(recomputations);
    addMoves(signatures, conversions);
    addUntypedChanges(conversions);
    if (altersColumns()) {
      TableSignature signature = requireNonNull(signatures.get(tables.get(0)));
      Map<String, Effect> effects = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
      signature
          .getColumns()
          .forEach((name, column) -> effects.compute(name, (key, none) -> findEffect(key, column)));
      TableName table = getAlteredTableName();
      for (Map.Entry<String, ColumnSignature> column : signature.getColumns().entrySet()) {
        String name = column.getKey();
        boolean isRecomputed = signature.getInputs(name).stream().anyMatch(effects::containsKey);
        Effect effect = isRecomputed ? Effect.REPLACED : effects.get(name);
        if (effect != null) {
          conversions.add(new ColumnConversion(table, name, effect, column.getValue(), null));
        }
      }
    }
    return conversions;
  }

  /** Returns the conversions that the statement's text allows if the definitions are unknown. */
  public List<ColumnConversion> listPossibleConversions() {
    List<ColumnConversion> conversions = new ArrayList<>(recomputations);
    Effect renameEffect =
        sourcesByName.size() > MAX_TABLE_COUNT ? Effect.REPLACED : Effect.TRUNCATED;
    Effect effect = dropsTables ? Effect.TABLE_REMOVED : renameEffect;
    sourcesByName
        .keySet()
        .forEach(table -> addColumns(table, Set.of(ALL_COLUMNS), effect, conversions));
    addUntypedChanges(conversions);
    if (altersColumns()) {
      TableName table = getAlteredTableName();
      boolean affectsAll =
          transcodesText || catalog.getTableDefinition(tables.get(0)).hasExpressions();
      addColumns(
          table,
          affectsAll ? Set.of(ALL_COLUMNS) : convertedColumns,
          Effect.TRUNCATED,
          conversions);
      addColumns(table, replacedColumns, Effect.REPLACED, conversions);
    }
    return conversions;
  }

  /** Returns the name that the table has after an ALTER TABLE, which can also rename it. */
  private TableName getAlteredTableName() {
    return tables.get(sourcesByName.isEmpty() ? 0 : tables.size() - 1);
  }

  /** Adds the conversions that need no definitions. */
  private void addUntypedChanges(List<ColumnConversion> conversions) {
    sourcesByName.forEach(
        (table, source) ->
            conversions.add(
                new ColumnConversion(
                    table, ALL_COLUMNS, Effect.NAME_REASSIGNED, null, null, source.orElse(null))));
    if (dropsDatabase) {
      addColumns(tables.get(0), Set.of(ALL_COLUMNS), Effect.TABLE_REMOVED, conversions);
    }
    if (emptiesTable) {
      addColumns(tables.get(0), Set.of(ALL_COLUMNS), Effect.EMPTIED, conversions);
    }
    if (exchangesPartition) {
      TableName partitioned = tables.get(0);
      TableName other = tables.get(1);
      conversions.add(
          new ColumnConversion(
              partitioned, ALL_COLUMNS, Effect.PARTITION_EXCHANGED, null, null, other));
      conversions.add(
          new ColumnConversion(
              other, ALL_COLUMNS, Effect.TABLE_EXCHANGED, null, null, partitioned));
    }
    if (!addedColumns.isEmpty()) {
      addColumns(getAlteredTableName(), addedColumns, Effect.ADDED, conversions);
    }
  }

  private boolean altersColumns() {
    return transcodesText || !convertedColumns.isEmpty() || !replacedColumns.isEmpty();
  }

  private static void addColumns(
      TableName table,
      Collection<String> columns,
      Effect effect,
      List<ColumnConversion> conversions) {
    columns.forEach(name -> conversions.add(new ColumnConversion(table, name, effect, null, null)));
  }

  /**
   * Adds the differences under each name. The longest lists that exceed the limit become one entry.
   */
  private void addMoves(
      Map<TableName, TableSignature> signatures, List<ColumnConversion> conversions) {
    List<List<ColumnConversion>> moves = new ArrayList<>();
    sourcesByName.forEach(
        (table, source) ->
            moves.add(
                listDifferences(
                    table,
                    requireNonNull(signatures.get(table)).getColumns(),
                    source.map(signatures::get).map(TableSignature::getColumns).orElse(Map.of()))));
    moves.removeIf(List::isEmpty);
    moves.sort(Comparator.comparingInt(List::size));
    Effect effect = dropsTables ? Effect.TABLE_REMOVED : Effect.REPLACED;
    // Each name can need one entry for all its columns, and one for its reassignment.
    int maxCount = MAX_CONVERSION_COUNT - 2 * sourcesByName.size();
    for (List<ColumnConversion> differences : moves) {
      if (conversions.size() + differences.size() <= maxCount) {
        conversions.addAll(differences);
      } else {
        addColumns(differences.get(0).table(), Set.of(ALL_COLUMNS), effect, conversions);
      }
    }
  }

  /** Returns the differences between the columns under the name {@code table}. */
  private static List<ColumnConversion> listDifferences(
      TableName table,
      Map<String, ColumnSignature> formerColumns,
      Map<String, ColumnSignature> newColumns) {
    List<ColumnConversion> conversions = new ArrayList<>();
    Set<String> names = (formerColumns.isEmpty() ? newColumns : formerColumns).keySet();
    for (String name : names) {
      ColumnSignature before = formerColumns.get(name);
      ColumnSignature after = newColumns.get(name);
      Effect removal = newColumns.isEmpty() ? Effect.TABLE_REMOVED : Effect.REPLACED;
      if (!Objects.equals(before, after)) {
        conversions.add(
            new ColumnConversion(
                table, name, after == null ? removal : Effect.TABLE_REPLACED, before, after));
      }
    }
    List<String> newNames =
        newColumns.keySet().stream().filter(name -> !names.contains(name)).toList();
    addColumns(table, newNames, Effect.ADDED, conversions);
    return conversions;
  }

  private @Nullable Effect findEffect(String name, ColumnSignature column) {
    if (replacedColumns.contains(name)) {
      return Effect.REPLACED;
    }
    boolean isTranscoded = transcodesText && !column.characterSet().equals("binary");
    if (convertedColumns.contains(name) || (isTranscoded && convertsTextToBytes)) {
      boolean isPadded = padsCharValues && column.type() == ColumnType.CHAR;
      return isStrict && !isPadded ? Effect.CONVERTED : Effect.TRUNCATED;
    }
    if (isTranscoded) {
      return isStrict ? Effect.TRANSCODED : Effect.TRUNCATED;
    }
    return null;
  }

  private void parseRenames(SqlTokenizer tokens, String database) {
    do {
      TableName formerName = catalog.normalizeName(tokens.readQualifiedName(database));
      tokens.skipToken(); // TO.
      moveTable(formerName, catalog.normalizeName(tokens.readQualifiedName(database)));
    } while (tokens.acceptKeyword(","));
  }

  private void moveTable(TableName formerName, TableName newName) {
    Optional<TableName> source = sourcesByName.getOrDefault(formerName, Optional.of(formerName));
    sourcesByName.put(formerName, Optional.empty());
    sourcesByName.put(newName, source);
  }

  /** The words that start these clauses are reserved, except MODIFY, which a name can equal. */
  private void parseClauses(SqlTokenizer tokens) {
    tokens.readQualifiedName("");
    while (!tokens.isAtEnd()) {
      String action = tokens.readKeyword();
      boolean namesColumn = tokens.acceptKeyword("COLUMN");
      String name = tokens.peekIdentifier();
      boolean isColumn = !NON_COLUMN_KEYWORDS.contains(tokens.peekKeyword());
      if (action.equals("CHANGE")) {
        tokens.skipToken();
      } else if (action.equals("RENAME") && namesColumn) {
        tokens.skipPastKeyword("TO");
      }
      boolean keepsName = name.equalsIgnoreCase(tokens.peekIdentifier());
      if (action.equals("ADD")) {
        parseAddedColumns(tokens);
      } else if (!keepsName) {
        addedColumns.add(tokens.peekIdentifier());
      }
      Set<String> words = readClause(tokens);
      switch (action) {
        case "MODIFY", "CHANGE" ->
            (keepsName && !words.contains("AS") ? convertedColumns : replacedColumns).add(name);
        case "DROP", "RENAME" -> {
          if (namesColumn || (isColumn && action.equals("DROP"))) {
            replacedColumns.add(name);
          } else if (isColumn && sourcesByName.isEmpty()) {
            moveTable(tables.get(0), tables.get(tables.size() - 1));
          }
        }
        case "EXCHANGE" -> exchangesPartition = tables.size() == 2;
        case "CONVERT" -> {
          transcodesText = true;
          convertsTextToBytes |= words.contains("BINARY") || words.contains("'BINARY'");
        }
        default -> {}
      }
    }
  }

  /** Records the name that follows ADD without consuming it, or consumes a list in parentheses. */
  private void parseAddedColumns(SqlTokenizer tokens) {
    int depth = tokens.acceptKeyword("(") ? 1 : 0;
    recordAddedColumn(tokens);
    while (depth > 0 && !tokens.isAtEnd()) {
      String keyword = tokens.readKeyword();
      depth += getDepthChange(keyword);
      if (depth == 1 && keyword.equals(",")) {
        recordAddedColumn(tokens);
      }
    }
  }

  private void recordAddedColumn(SqlTokenizer tokens) {
    if (!NON_COLUMN_KEYWORDS.contains(tokens.peekKeyword())) {
      addedColumns.add(tokens.peekIdentifier());
    }
  }

  private static int getDepthChange(String keyword) {
    return keyword.equals("(") ? 1 : keyword.equals(")") ? -1 : 0;
  }

  /**
   * Consumes a clause and its comma, and returns its words outside parentheses. A string or quoted
   * identifier is returned in single quotes.
   */
  private static Set<String> readClause(SqlTokenizer tokens) {
    Set<String> words = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    for (int depth = 0; !tokens.isAtEnd() && (depth > 0 || !tokens.acceptKeyword(",")); ) {
      if (depth == 0) {
        String word = tokens.peekIdentifier();
        words.add(tokens.peekKeyword().isEmpty() ? "'" + word + "'" : word);
      }
      depth += getDepthChange(tokens.readKeyword());
    }
    return words;
  }
}

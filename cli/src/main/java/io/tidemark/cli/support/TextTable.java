package io.tidemark.cli.support;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A table with left-aligned columns, for terminals. Not thread-safe. */
public final class TextTable {
  private static final int COLUMN_GAP = 2;

  private final List<List<String>> rows = new ArrayList<>();
  private final int[] widths;

  public TextTable(String... headers) {
    widths = new int[headers.length];
    addRow((Object[]) headers);
  }

  /** Adds one cell per header. A null cell is shown as a hyphen. */
  public void addRow(@Nullable Object... cells) {
    List<String> row = new ArrayList<>();
    for (int index = 0; index < widths.length; index++) {
      row.add(Objects.toString(cells[index], "-"));
      widths[index] = Math.max(widths[index], row.get(index).length());
    }
    rows.add(row);
  }

  /** Returns the lines of the table, without a final line separator. */
  @Override
  public String toString() {
    return rows.stream().map(this::formatRow).collect(Collectors.joining("\n"));
  }

  private String formatRow(List<String> row) {
    StringBuilder line = new StringBuilder();
    for (int index = 0; index < widths.length; index++) {
      String cell = row.get(index);
      line.append(cell).append(" ".repeat(widths[index] - cell.length() + COLUMN_GAP));
    }
    return line.toString().stripTrailing();
  }
}

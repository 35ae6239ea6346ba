package io.tidemark.mysql.compare;

import java.util.List;
import java.util.stream.IntStream;

/** The values of an index's columns as SQL literals, or the hash of a keyless row. Immutable. */
public record RowKey(List<String> literals) {
  /** Reads the selections of {@code operands} from the first values of {@code row}. */
  public static RowKey readKey(List<Operand> operands, RawRow row) {
    return new RowKey(
        IntStream.range(0, operands.size())
            .mapToObj(index -> operands.get(index).formatLiteral(row.getBytes(index)))
            .toList());
  }

  @Override
  public String toString() {
    return "(" + String.join(", ", literals) + ")";
  }
}

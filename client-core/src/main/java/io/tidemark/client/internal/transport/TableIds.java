package io.tidemark.client.internal.transport;

import io.tidemark.protocol.row.TableName;
import io.tidemark.protocol.wire.Message;
import io.tidemark.protocol.wire.ReadRequest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Assigns one connection's table ids, one per table and set of columns. Not thread-safe. */
public final class TableIds {
  private final Map<TableName, List<Message.DefineTable>> definitionsByTable = new HashMap<>();
  private final Consumer<Message.DefineTable> sender;
  private int definitionCount;

  TableIds(Consumer<Message.DefineTable> sender) {
    this.sender = sender;
  }

  /** Returns the id for {@code request}, after sending its definition if that is new. */
  public int defineTable(ReadRequest request) {
    List<Message.DefineTable> definitions =
        definitionsByTable.getOrDefault(request.table(), List.of());
    for (int index = 0; index < definitions.size(); index++) {
      Message.DefineTable definition = definitions.get(index);
      if (definition.isWhere() == request.isWhere()
          && definition.keyColumns().equals(request.keyColumns())
          && definition.columns().equals(request.columns())) {
        return definition.tableId();
      }
    }
    reserveIds(1);
    var definition =
        new Message.DefineTable(
            definitionCount++,
            request.table(),
            request.keyColumns(),
            request.isWhere(),
            request.columns());
    definitionsByTable.computeIfAbsent(request.table(), table -> new ArrayList<>()).add(definition);
    sender.accept(definition);
    return definition.tableId();
  }

  /** Like {@link #defineTable}, for ids that must all be bound at the same time. */
  public int[] defineTables(List<ReadRequest> requests) {
    reserveIds(requests.size());
    int[] tableIds = new int[requests.size()];
    for (int index = 0; index < tableIds.length; index++) {
      tableIds[index] = defineTable(requests.get(index));
    }
    return tableIds;
  }

  /** Restarts the assignment at 0 unless {@code idCount} more ids are free. */
  private void reserveIds(int idCount) {
    if (definitionCount + idCount > Message.DefineTable.TABLE_ID_LIMIT) {
      definitionsByTable.clear();
      definitionCount = 0;
    }
  }
}

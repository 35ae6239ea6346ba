package io.tidemark.cli.operator;

import io.tidemark.cli.support.CommandException;
import io.tidemark.client.ClientConfig;
import io.tidemark.client.TidemarkClient;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.TokenSet;
import io.tidemark.server.security.ColumnList;
import java.util.ArrayList;
import java.util.List;

/** Finds the positions at which a new key gets its column lists. Stateless. */
final class ColumnGrants {

  private ColumnGrants() {}

  /** Returns every shard's current token, after checking {@code lists} against its tables there. */
  static TokenSet fetchGrantTokens(ClientConfig config, List<ColumnList> lists)
      throws InterruptedException {
    try (TidemarkClient client = TidemarkClient.connect(config.withoutGateways())) {
      int shardCount = client.discoverShards().join();
      List<ColumnList> absentTables = new ArrayList<>(lists);
      TokenSet tokens = TokenSet.EMPTY;
      for (int shard = 0; shard < shardCount; shard++) {
        Token token = client.getCurrentToken(shard);
        tokens = tokens.with(token);
        for (ColumnList list : lists) {
          if (checkList(client, token, list)) {
            absentTables.remove(list);
          }
        }
      }
      if (!absentTables.isEmpty()) {
        throw new CommandException("no shard has table " + absentTables.get(0).table());
      }
      return tokens;
    }
  }

  /** Returns false if the shard of {@code token} lacks the table. */
  private static boolean checkList(TidemarkClient client, Token token, ColumnList list)
      throws InterruptedException {
    try {
      list.bindTo(client.read(token, list.table(), List.of()).schema());
      return true;
    } catch (TidemarkException e) {
      if (e.getCode() == ErrorCode.UNKNOWN_TABLE) {
        return false;
      }
      throw new CommandException("shard " + token.shard() + ": " + e.getMessage(), e);
    }
  }
}

package io.tidemark.cli.consumer;

import com.fasterxml.jackson.core.JsonGenerator;
import io.tidemark.cli.support.BaseCommand;
import io.tidemark.cli.support.ClientConfigOption;
import io.tidemark.client.ClientOptions;
import io.tidemark.client.TidemarkClient;
import io.tidemark.protocol.ReadResult;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.json.Json;
import io.tidemark.protocol.json.ReadResultJson;
import io.tidemark.protocol.json.RowJson;
import io.tidemark.protocol.row.Column;
import io.tidemark.protocol.row.Key;
import io.tidemark.protocol.row.KeyMismatchException;
import io.tidemark.protocol.row.TableName;
import io.tidemark.protocol.row.TableSchema;
import java.io.IOException;
import java.io.StringWriter;
import java.time.Duration;
import java.util.List;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code read} command. Not thread-safe. */
@Command(name = "read", description = "Read rows by primary key, at a token's position or later.")
public final class ReadCommand extends BaseCommand {
  @Mixin private ClientConfigOption clientConfig;

  @Option(
      names = "--token",
      required = true,
      paramLabel = "TOKEN",
      description = "The token of an event or of an earlier read.")
  private Token token;

  @Option(
      names = "--table",
      required = true,
      paramLabel = "DB.TABLE",
      description = "Any table of the token's shard.")
  private TableName table;

  @Option(
      names = "--key",
      required = true,
      paramLabel = "KEY",
      description =
          "A JSON object such as {\"id\":7}, or the bare value of a one-column key; repeatable.")
  private List<String> keyTexts;

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      defaultValue = "10s",
      description = "How long to wait and retry. Default: ${DEFAULT-VALUE}.")
  private Duration timeout;

  @ArgGroup private Int64Options int64Options = new Int64Options();

  @Override
  protected void run() throws IOException, InterruptedException {
    checkUsage(timeout.toMillis() > 0, "--timeout must be at least 1ms");
    try (TidemarkClient client =
        TidemarkClient.connect(
            clientConfig.load(), ClientOptions.DEFAULTS.withRequestTimeout(timeout))) {
      TableSchema schema = client.read(token, table, List.of()).schema();
      List<Key> keys =
          parseArgument(() -> keyTexts.stream().map(text -> parseKey(text, schema)).toList());
      printResult(formatResult(client.read(token, table, keys)));
    }
  }

  private static Key parseKey(String text, TableSchema schema) {
    List<Column> keyColumns = schema.getPrimaryKeyColumns();
    boolean isBareValue = keyColumns.size() == 1 && !text.stripLeading().startsWith("{");
    try {
      return RowJson.parseKey(
          isBareValue
              ? Json.MAPPER.createObjectNode().put(keyColumns.get(0).name(), text).toString()
              : text,
          schema);
    } catch (KeyMismatchException e) {
      throw TidemarkException.ofInvalidArgument(e);
    }
  }

  private String formatResult(ReadResult result) throws IOException {
    StringWriter text = new StringWriter();
    try (JsonGenerator generator = Json.MAPPER.createGenerator(text)) {
      ReadResultJson.writeResult(generator, result, int64Options.getFormat());
    }
    return text.toString();
  }
}

package io.tidemark.cli.consumer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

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
import io.tidemark.protocol.wire.ReadRequest;
import io.tidemark.protocol.wire.ReadRequestJson;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code read} command. Not thread-safe. */
@Command(
    name = "read",
    description = "Read rows by key or by index, at a token's position or later.")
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
      paramLabel = "DB.TABLE",
      description = "Any table of the token's shard.")
  private @Nullable TableName table;

  @Option(
      names = "--key",
      paramLabel = "KEY",
      description =
          "A JSON object such as {\"id\":7}, or the bare value of a one-column key; repeatable.")
  private List<String> keyTexts = new ArrayList<>();

  @Option(
      names = "--where",
      paramLabel = "JSON",
      description =
          "In place of --key, values of an index's leading columns, such as {\"order_id\":7}.")
  private @Nullable String whereText;

  @Option(
      names = "--column",
      paramLabel = "NAME",
      description = "With --table, a column to return; repeatable. Default: all.")
  private List<String> columns = new ArrayList<>();

  @Option(
      names = "--reads",
      paramLabel = "JSON",
      description =
          "In place of --table, several reads from one state, such as"
              + " [{\"table\":\"shop.items\",\"where\":{\"order_id\":7}}].")
  private @Nullable String readsText;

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
    checkUsage(
        readsText == null
            ? table != null && keyTexts.isEmpty() != (whereText == null)
            : table == null && keyTexts.isEmpty() && whereText == null && columns.isEmpty(),
        "specify either --table with --key or --where, or --reads");
    try (TidemarkClient client =
        TidemarkClient.connect(
            clientConfig.loadSeeds(), ClientOptions.DEFAULTS.withRequestTimeout(timeout))) {
      var json = new ByteArrayOutputStream();
      try (JsonGenerator generator = Json.MAPPER.createGenerator(json)) {
        if (readsText == null) {
          ReadResultJson.writeResult(
              generator, readTable(client, requireNonNull(table)), int64Options.getFormat());
        } else {
          ReadRequestJson reads = ReadRequestJson.parseArray(readsText.getBytes(UTF_8));
          List<ReadRequest> requests =
              reads.toRequests(client.read(token, reads.getSchemaRequests()));
          ReadResultJson.writeResult(
              generator, client.read(token, requests), int64Options.getFormat());
        }
      }
      printResult(json.toString(UTF_8));
    }
  }

  private ReadResult readTable(TidemarkClient client, TableName name) throws InterruptedException {
    TableSchema schema = client.read(token, name, List.of()).schema();
    ReadRequest request =
        parseArgument(
            () ->
                whereText == null
                    ? ReadRequest.of(
                        name, keyTexts.stream().map(text -> parseKey(text, schema)).toList())
                    : ReadRequest.ofWhere(name, RowJson.parseWhere(whereText, schema)));
    return client.read(token, List.of(request.withColumns(columns))).results().get(0);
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
}

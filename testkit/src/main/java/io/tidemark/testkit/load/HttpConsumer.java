package io.tidemark.testkit.load;

import com.fasterxml.jackson.core.JsonGenerator;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufOutputStream;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.LineBasedFrameDecoder;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.tidemark.protocol.ChangeEvent;
import io.tidemark.protocol.EventBatch;
import io.tidemark.protocol.MultiReadResult;
import io.tidemark.protocol.ReadResult;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.json.Int64Format;
import io.tidemark.protocol.json.Json;
import io.tidemark.protocol.json.RowJson;
import io.tidemark.protocol.row.Column;
import io.tidemark.protocol.row.Key;
import io.tidemark.protocol.row.TableName;
import io.tidemark.protocol.row.TableSchema;
import io.tidemark.protocol.wire.ReadRequest;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One consumer of one shard through a replica's HTTP API. It has one read request in flight, with
 * the keys of all events that have arrived meanwhile. It does not fail over. Confined to its I/O
 * thread once the stream is open.
 */
final class HttpConsumer implements RowReader {
  private static final int MAX_REQUEST_READ_COUNT = 500;
  private static final int MAX_MESSAGE_BYTES = 64 << 20;

  /** A consumer's read, with the location of each of its results in the response. */
  private record PendingRead(
      Token token,
      List<ReadRequest> requests,
      List<Slice> slices,
      CompletableFuture<MultiReadResult> result) {}

  /** One element of a request's {@code reads}. All reads by key of a table share one. */
  private record Selection(int index, ReadRequest firstRequest, List<Key> keys) {}

  private record Slice(Selection selection, int firstRowIndex, int rowCount) {
    ReadResult selectRows(List<ReadResult> results) {
      ReadResult all = results.get(selection.index());
      return selection.firstRequest().isWhere()
          ? all
          : new ReadResult(
              all.rows().subList(firstRowIndex, firstRowIndex + rowCount),
              all.schema(),
              all.token(),
              all.nodeId(),
              false);
    }
  }

  private final HttpChannels channels;
  private final JsonDecoder decoder;
  private final Queue<PendingRead> unsentReads = new ArrayDeque<>();
  private final List<PendingRead> sentReads = new ArrayList<>();
  private final List<Selection> selections = new ArrayList<>();
  private final Channel readChannel;
  private @Nullable Token maxToken;

  HttpConsumer(HttpChannels channels, JsonDecoder decoder) throws InterruptedException {
    this.channels = channels;
    this.decoder = decoder;
    this.readChannel =
        channels.openChannel(new HttpObjectAggregator(MAX_MESSAGE_BYTES), new ResponseHandler());
  }

  /** Opens the event stream, and returns a future that completes at its first line. */
  CompletableFuture<Void> openStream(
      List<TableName> tables, Token afterToken, Consumer<EventBatch> handler)
      throws InterruptedException {
    var lines = new LineHandler(handler);
    var contents =
        new SimpleChannelInboundHandler<HttpContent>() {
          @Override
          protected void channelRead0(ChannelHandlerContext context, HttpContent content) {
            context.fireChannelRead(content.content().retain());
          }
        };
    String path =
        "/v1/events?shard=%d&from=%s&table=%s"
            .formatted(
                afterToken.shard(),
                afterToken,
                tables.stream().map(TableName::toString).collect(Collectors.joining("&table=")));
    channels
        .openChannel(contents, new LineBasedFrameDecoder(MAX_MESSAGE_BYTES), lines)
        .writeAndFlush(channels.createRequest(HttpMethod.GET, path, Unpooled.EMPTY_BUFFER));
    return lines.started;
  }

  @Override
  public CompletableFuture<ReadResult> readAsync(Token token, TableName table, List<Key> keys) {
    return readAsync(token, List.of(ReadRequest.of(table, keys)))
        .thenApply(result -> result.results().get(0));
  }

  @Override
  public CompletableFuture<MultiReadResult> readAsync(Token token, List<ReadRequest> reads) {
    var read = new PendingRead(token, reads, new ArrayList<>(), new CompletableFuture<>());
    unsentReads.add(read);
    return read.result();
  }

  private void sendReadsIfIdle() throws IOException {
    if (!sentReads.isEmpty() || unsentReads.isEmpty()) {
      return;
    }
    Map<TableName, Selection> keySelections = new HashMap<>();
    while (!unsentReads.isEmpty()
        && sentReads.size() < MAX_REQUEST_READ_COUNT
        && selections.size() + unsentReads.element().requests().size()
            <= ReadRequest.MAX_READ_COUNT) {
      PendingRead read = unsentReads.remove();
      for (ReadRequest request : read.requests()) {
        Selection selection =
            request.isWhere()
                ? addSelection(request)
                : keySelections.computeIfAbsent(request.table(), table -> addSelection(request));
        read.slices().add(new Slice(selection, selection.keys().size(), request.keys().size()));
        selection.keys().addAll(request.keys());
      }
      sentReads.add(read);
      maxToken = maxToken == null || read.token().isAfter(maxToken) ? read.token() : maxToken;
    }
    sendRequest();
  }

  private Selection addSelection(ReadRequest request) {
    var selection = new Selection(selections.size(), request, new ArrayList<>());
    selections.add(selection);
    return selection;
  }

  private void sendRequest() throws IOException {
    ByteBuf body = readChannel.alloc().buffer();
    try (OutputStream output = new ByteBufOutputStream(body);
        JsonGenerator json = Json.MAPPER.createGenerator(output)) {
      json.writeStartObject();
      json.writeStringField("token", String.valueOf(maxToken));
      json.writeArrayFieldStart("reads");
      for (Selection selection : selections) {
        writeSelection(json, selection);
      }
      json.writeEndArray();
      json.writeEndObject();
    }
    readChannel.writeAndFlush(channels.createRequest(HttpMethod.POST, "/v1/read", body));
  }

  private void writeSelection(JsonGenerator json, Selection selection) throws IOException {
    ReadRequest request = selection.firstRequest();
    TableSchema schema = decoder.getSchema(request.table());
    json.writeStartObject();
    json.writeStringField("table", request.table().toString());
    if (request.isWhere()) {
      List<Column> columns =
          request.keyColumns().stream().map(schema::getColumnIndex).map(schema::getColumn).toList();
      var whereSchema =
          new TableSchema(
              request.table(), columns, IntStream.range(0, columns.size()).boxed().toList());
      json.writeFieldName("where");
      RowJson.writeKey(json, whereSchema, request.keys().get(0), Int64Format.AUTO);
    } else {
      json.writeArrayFieldStart("keys");
      for (Key key : selection.keys()) {
        RowJson.writeKey(json, schema, key, Int64Format.AUTO);
      }
      json.writeEndArray();
    }
    json.writeEndObject();
  }

  private void completeReads(byte[] body) throws IOException {
    List<ReadResult> results =
        decoder.decodeResults(
            body, selections.stream().map(selection -> selection.firstRequest().table()).toList());
    ReadResult first = results.get(0);
    for (PendingRead read : sentReads) {
      List<ReadResult> ownResults = new ArrayList<>(read.slices().size());
      read.slices().forEach(slice -> ownResults.add(slice.selectRows(results)));
      read.result().complete(new MultiReadResult(ownResults, first.token(), first.nodeId()));
    }
    sentReads.clear();
    selections.clear();
    sendReadsIfIdle();
  }

  private final class ResponseHandler extends SimpleChannelInboundHandler<FullHttpResponse> {
    @Override
    protected void channelRead0(ChannelHandlerContext context, FullHttpResponse response)
        throws IOException {
      byte[] body = ByteBufUtil.getBytes(response.content());
      if (response.status().equals(HttpResponseStatus.OK)) {
        completeReads(body);
      } else if (Json.MAPPER.readTree(body).path("error").path("retryable").asBoolean()) {
        sendRequest();
      } else {
        throw new IOException("a read failed: " + new String(body, StandardCharsets.UTF_8));
      }
    }
  }

  private final class LineHandler extends SimpleChannelInboundHandler<ByteBuf> {
    final CompletableFuture<Void> started = new CompletableFuture<>();
    private final Consumer<EventBatch> handler;
    private final List<ChangeEvent> events = new ArrayList<>();
    private @Nullable Token lastToken;

    LineHandler(Consumer<EventBatch> handler) {
      this.handler = handler;
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf line) throws IOException {
      EventBatch batch = decoder.decodeLine(ByteBufUtil.getBytes(line));
      events.addAll(batch.events());
      lastToken = batch.resumeToken();
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) throws IOException {
      if (lastToken != null) {
        started.complete(null);
        handler.accept(new EventBatch(events, lastToken, null));
        events.clear();
        lastToken = null;
        sendReadsIfIdle();
      }
    }
  }
}

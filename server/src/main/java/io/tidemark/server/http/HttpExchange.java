package io.tidemark.server.http;

import io.micrometer.core.instrument.MeterRegistry;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.handler.codec.TooLongFrameException;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.server.admission.AdmissionController;
import io.tidemark.server.delivery.BlockCompressor;
import io.tidemark.server.delivery.Failures;
import io.tidemark.server.http.HttpRouter.Route;
import io.tidemark.server.limit.MemoryBudget;
import io.tidemark.server.security.Principal;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** One request and its response. Confined to the channel's I/O thread. */
final class HttpExchange {
  /** What all exchanges of a listener share. */
  record Services(
      HttpSettings settings,
      HttpRouter router,
      RequestAuthorizer authorizer,
      RequestQuotas quotas,
      AdmissionController admission,
      MemoryBudget memory,
      BlockCompressor gzipCompressor,
      MeterRegistry registry) {}

  /** Receives the progress of the response. */
  interface Listener {
    /** The request is complete, and a handler is producing the response. */
    void handleDispatched();

    /**
     * The exchange now waits for the client to receive a complete response.
     *
     * @param isRefused whether the client exceeded a limit or has no valid API key
     */
    void handleResponseStarted(boolean isRefused);

    /** The socket has accepted the response, and the connection can be reused. */
    void handleResponseSent();
  }

  private final Services services;
  private final Channel channel;
  private final Schedulers schedulers;
  private final Listener listener;
  private final HttpRequest head;
  private final QueryStringDecoder uri;
  private ByteBuf body = Unpooled.buffer(0);
  private @Nullable Route route;
  private @Nullable Principal principal;
  private RequestQuotas.@Nullable Permit permit;
  private @Nullable StreamSender streamSender;
  private boolean isKeepAlive;
  private boolean isRequestComplete;
  private boolean isQueued;
  private boolean isAnswered;
  private boolean isResponseSent;

  HttpExchange(
      Services services,
      Channel channel,
      Schedulers schedulers,
      Listener listener,
      HttpRequest head) {
    this.services = services;
    this.channel = channel;
    this.schedulers = schedulers;
    this.listener = listener;
    this.head = head;
    this.uri =
        QueryStringDecoder.builder()
            .maxParams(Integer.MAX_VALUE)
            .semicolonIsNormalChar(true)
            .build(head.uri());
    // A client that expects 100 Continue may omit the body after a refusal.
    this.isKeepAlive = HttpUtil.isKeepAlive(head) && !HttpUtil.is100ContinueExpected(head);
  }

  boolean isRequestComplete() {
    return isRequestComplete;
  }

  boolean isFinished() {
    return isRequestComplete && isResponseSent;
  }

  /** Handles the head or a part of the body. The body of a refused request is discarded. */
  void handleMessage(HttpObject message) {
    isRequestComplete = message instanceof LastHttpContent;
    if (isFinished() && !isKeepAlive) {
      channel.close();
    }
    try {
      checkSyntax(message);
      if (message instanceof HttpRequest) {
        admitRequest();
      }
      if (message instanceof HttpContent content && !isAnswered) {
        appendBody(content.content());
      }
      if (isRequestComplete && route != null && !isAnswered) {
        queueRequest(route);
      }
    } catch (RuntimeException e) {
      sendError(e);
    }
  }

  /** Releases the resources of this exchange; a later result of its handler is discarded. */
  void close() {
    isAnswered = true;
    if (streamSender != null) {
      streamSender.close();
    }
    // A queued request keeps its permit, which bounds the queue even if the clients disconnect.
    if (permit != null && !isQueued) {
      permit.release();
      permit = null;
    }
  }

  void handleWritable() {
    if (streamSender != null) {
      streamSender.scheduleSend();
    }
  }

  private void checkSyntax(HttpObject message) {
    if (message.decoderResult().isFailure()) {
      isKeepAlive = false;
      // The decoder's message can quote a header, which can hold the API key.
      throw message.decoderResult().cause() instanceof TooLongFrameException
          ? TidemarkException.of(
              ErrorCode.REQUEST_TOO_LARGE,
              "the request line or the headers exceed "
                  + BoundedRequestDecoder.MAX_HEAD_BYTES
                  + " bytes")
          : ApiRequest.createInvalidError("the request is not valid HTTP/1.1");
    }
  }

  private void admitRequest() {
    String path = ApiRequest.parseValue("path", uri::path);
    Map<HttpMethod, Route> routes = services.router().findRoutes(path);
    route = routes.get(isHeadRequest() ? HttpMethod.GET : head.method());
    if (route == null) {
      var response =
          ApiResponse.ofError(
              ApiRequest.createInvalidError("no endpoint " + head.method() + " " + path));
      var methods = routes.keySet().stream().map(HttpMethod::name).sorted().toList();
      sendComplete(
          routes.isEmpty()
              ? response.withStatus(404)
              : response.withStatus(405).withHeader("allow", String.join(", ", methods)));
      return;
    }
    principal = services.authorizer().authorizeRequest(head.headers(), route.access());
    checkBodySize(HttpUtil.getContentLength(head, 0L));
    if (principal != null) {
      permit = services.quotas().acquirePermit(principal);
    }
    if (HttpUtil.is100ContinueExpected(head)) {
      isKeepAlive = HttpUtil.isKeepAlive(head);
      channel.writeAndFlush(
          new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
    }
  }

  private void appendBody(ByteBuf content) {
    checkBodySize((long) body.readableBytes() + content.readableBytes());
    if (permit != null && content.isReadable()) {
      permit.reserveBytes(content.readableBytes());
      body.writeBytes(content);
    }
  }

  private void checkBodySize(long byteCount) {
    int maxBytes = principal == null ? 0 : services.settings().maxRequestBytes();
    if (byteCount > maxBytes) {
      throw TidemarkException.of(
          ErrorCode.REQUEST_TOO_LARGE, "the body exceeds the limit of " + maxBytes + " bytes");
    }
  }

  private void queueRequest(Route target) {
    listener.handleDispatched();
    isQueued = true;
    schedulers.tasks().submitTask(principal, () -> runQueuedRequest(target));
  }

  private void runQueuedRequest(Route target) {
    isQueued = false;
    try {
      if (channel.isActive()) {
        dispatchRequest(target);
      } else {
        close();
      }
    } catch (RuntimeException e) {
      sendError(e);
    } catch (OutOfMemoryError e) {
      channel.close();
      throw e;
    }
  }

  private void dispatchRequest(Route target) {
    Executor executor = task -> schedulers.tasks().submitContinuation(principal, task);
    var request =
        new ApiRequest(
            uri.path(),
            ApiRequest.parseValue("query", uri::parameters),
            head.headers(),
            principal,
            ByteBufUtil.getBytes(body),
            executor);
    body = Unpooled.EMPTY_BUFFER;
    target.handler().handleRequest(request).whenCompleteAsync(this::handleResult, executor);
  }

  private void handleResult(@Nullable ApiResponse response, @Nullable Throwable failure) {
    if (isAnswered) {
      return;
    }
    try {
      if (failure != null) {
        sendError(failure);
      } else if (response instanceof ApiResponse.Streaming streaming) {
        startStream(streaming);
      } else if (response instanceof ApiResponse.LargeJson large) {
        sendLargeJson(large.writer());
      } else if (response instanceof ApiResponse.Complete complete) {
        reserveBytes(complete.body().length);
        sendComplete(complete);
      }
    } catch (RuntimeException e) {
      sendError(e);
    }
  }

  private void sendLargeJson(ApiResponse.JsonWriter writer) {
    reserveBytes(RequestQuotas.SMALL_BODY_BYTES); // Refuses before the work of measuring.
    byte[] json = writer.encodeLargeLine(Objects.requireNonNull(permit)::allocateBody);
    sendComplete(ApiResponse.of(HttpHeaderValues.APPLICATION_JSON.toString(), json));
  }

  private void reserveBytes(long byteCount) {
    if (permit != null) {
      permit.reserveBytes(byteCount);
    }
  }

  private void startStream(ApiResponse.Streaming response) {
    if (isHeadRequest()) {
      sendComplete(ApiResponse.of(response.contentType(), new byte[0]));
      return;
    }
    boolean usesGzip =
        GzipEncoder.isAccepted(head.headers().getAll(HttpHeaderNames.ACCEPT_ENCODING));
    var gzip = usesGzip ? new GzipEncoder(services.gzipCompressor()) : null;
    streamSender =
        new StreamSender(
            channel,
            schedulers,
            new StreamOutput(channel, services.memory(), gzip, this::recordSentBytes),
            principal,
            () -> createStreamHead(response, usesGzip),
            this::sendError);
    streamSender.start(response.opener());
  }

  private HttpResponse createStreamHead(ApiResponse.Streaming response, boolean usesGzip) {
    isKeepAlive = false;
    HttpResponse message =
        ResponseMessages.createStreamHead(response, head.protocolVersion(), usesGzip);
    countResponse(message);
    return message;
  }

  private void sendError(Throwable failure) {
    if (isAnswered) {
      channel.close();
    } else {
      sendComplete(ApiResponse.ofError(Failures.translate(failure)));
    }
  }

  private void sendComplete(ApiResponse.Complete response) {
    HttpResponse message = ResponseMessages.createComplete(response, isHeadRequest(), isKeepAlive);
    countResponse(message);
    isAnswered = true;
    recordSentBytes(response.body().length);
    body = Unpooled.EMPTY_BUFFER;
    listener.handleResponseStarted(
        message.status().equals(HttpResponseStatus.TOO_MANY_REQUESTS)
            || message.status().equals(HttpResponseStatus.UNAUTHORIZED));
    channel.writeAndFlush(message).addListener(write -> finishResponse(write.isSuccess()));
  }

  private void recordSentBytes(long byteCount) {
    if (principal != null) {
      services.admission().getUsage(principal).recordSentBytes(byteCount);
    }
  }

  private void countResponse(HttpResponse message) {
    String status = message.status().codeAsText().toString();
    String path = route == null ? "unknown" : route.path();
    services
        .registry()
        .counter("tidemark.http.requests", "path", path, "status", status)
        .increment();
  }

  private void finishResponse(boolean isSuccess) {
    close();
    if (isSuccess && isKeepAlive) {
      // The connection's next request waits for a turn, so that refused requests are paced too.
      schedulers
          .tasks()
          .submitTask(
              principal,
              () -> {
                isResponseSent = true;
                listener.handleResponseSent();
              });
      return;
    }
    isResponseSent = true;
    if (!isSuccess || isRequestComplete || head.decoderResult().isFailure()) {
      channel.close();
    }
    // Otherwise the client is still sending, and a close would reset the unread response.
  }

  private boolean isHeadRequest() {
    return head.method().equals(HttpMethod.HEAD);
  }
}

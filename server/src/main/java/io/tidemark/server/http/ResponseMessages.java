package io.tidemark.server.http;

import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;

/** Converts an {@link ApiResponse} to an HTTP message. Stateless. */
final class ResponseMessages {
  private ResponseMessages() {}

  static HttpResponse createComplete(
      ApiResponse.Complete response, boolean omitsBody, boolean isKeepAlive) {
    var message =
        new DefaultFullHttpResponse(
            HttpVersion.HTTP_1_1,
            HttpResponseStatus.valueOf(response.status()),
            omitsBody ? Unpooled.EMPTY_BUFFER : Unpooled.wrappedBuffer(response.body()));
    setCommonHeaders(message, response.contentType(), isKeepAlive);
    response.headers().forEach(message.headers()::set);
    HttpUtil.setContentLength(message, response.body().length);
    return message;
  }

  /** Returns the head of a stream, which is the last response of its connection. */
  static HttpResponse createStreamHead(
      ApiResponse.Streaming response, HttpVersion requestVersion, boolean usesGzip) {
    var message = new DefaultHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.OK);
    setCommonHeaders(message, response.contentType(), /* isKeepAlive= */ false);
    HttpUtil.setTransferEncodingChunked(message, !requestVersion.equals(HttpVersion.HTTP_1_0));
    message.headers().set("x-accel-buffering", "no");
    message.headers().set(HttpHeaderNames.VARY, HttpHeaderNames.ACCEPT_ENCODING);
    if (usesGzip) {
      message.headers().set(HttpHeaderNames.CONTENT_ENCODING, HttpHeaderValues.GZIP);
    }
    return message;
  }

  private static void setCommonHeaders(
      HttpResponse message, String contentType, boolean isKeepAlive) {
    message
        .headers()
        .set(HttpHeaderNames.CONTENT_TYPE, contentType)
        .set(HttpHeaderNames.CACHE_CONTROL, HttpHeaderValues.NO_STORE)
        .set("x-content-type-options", "nosniff")
        .set(
            HttpHeaderNames.CONNECTION,
            isKeepAlive ? HttpHeaderValues.KEEP_ALIVE : HttpHeaderValues.CLOSE);
  }
}

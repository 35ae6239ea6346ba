package io.tidemark.testkit.load;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.ssl.SslHandler;
import io.tidemark.client.internal.transport.NettyTransport;
import java.io.IOException;
import java.net.URI;
import java.util.function.Consumer;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLParameters;

/**
 * Opens HTTP connections to one node on one thread. Immutable.
 *
 * @param onFailure learns of each connection that fails or closes
 */
record HttpChannels(
    EventLoopGroup thread,
    URI node,
    SSLContext sslContext,
    String apiKey,
    Consumer<Throwable> onFailure) {
  private static final int MAX_CHUNK_BYTES = 1 << 20;

  /** Blocks until a connection is open whose responses go to {@code handlers}. */
  Channel openChannel(ChannelHandler... handlers) throws InterruptedException {
    return new Bootstrap()
        .group(thread)
        .channel(NettyTransport.getChannelClass())
        .handler(
            new ChannelInitializer<>() {
              @Override
              protected void initChannel(Channel channel) {
                if (node.getScheme().equals("https")) {
                  channel.pipeline().addLast(new SslHandler(createEngine()));
                }
                var config = new HttpDecoderConfig().setMaxChunkSize(MAX_CHUNK_BYTES);
                channel.pipeline().addLast(new HttpClientCodec(config, false, false));
                channel.pipeline().addLast(handlers).addLast(createFailureHandler());
              }
            })
        .connect(node.getHost(), node.getPort())
        .sync()
        .channel();
  }

  FullHttpRequest createRequest(HttpMethod method, String path, ByteBuf body) {
    var request = new DefaultFullHttpRequest(HttpVersion.HTTP_1_1, method, path, body);
    request
        .headers()
        .set(HttpHeaderNames.HOST, node.getAuthority())
        .set(HttpHeaderNames.AUTHORIZATION, "Bearer " + apiKey)
        .setInt(HttpHeaderNames.CONTENT_LENGTH, body.readableBytes());
    return request;
  }

  private SSLEngine createEngine() {
    SSLEngine engine = sslContext.createSSLEngine(node.getHost(), node.getPort());
    SSLParameters parameters = engine.getSSLParameters();
    parameters.setEndpointIdentificationAlgorithm("HTTPS");
    engine.setUseClientMode(true);
    engine.setSSLParameters(parameters);
    return engine;
  }

  private ChannelHandler createFailureHandler() {
    return new ChannelInboundHandlerAdapter() {
      @Override
      public void channelInactive(ChannelHandlerContext context) {
        onFailure.accept(new IOException("the connection to " + node + " has closed"));
      }

      @Override
      public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        onFailure.accept(cause);
      }
    };
  }
}

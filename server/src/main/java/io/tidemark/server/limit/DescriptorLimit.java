package io.tidemark.server.limit;

import com.sun.management.UnixOperatingSystemMXBean;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.tidemark.client.internal.transport.NettyTransport;
import java.lang.management.ManagementFactory;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A listener's handler that keeps a reserve of file descriptors for Raft, the log and MySQL. The
 * kernel assigns the lowest free number, so closing each new socket with a high number keeps all
 * high numbers for them. Confined to the listener's event loop.
 */
public final class DescriptorLimit extends ChannelInboundHandlerAdapter {
  /** The number of files that this process may open. */
  public static final long PROCESS_LIMIT =
      ((UnixOperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean())
          .getMaxFileDescriptorCount();

  /** The limit of HTTP connections, which include health checks and operator requests. */
  public static final long HTTP_LIMIT = PROCESS_LIMIT - Math.min(PROCESS_LIMIT / 4, 2048);

  /** The limit of accepted and forwarding connections of the binary protocol. */
  public static final long BINARY_LIMIT = HTTP_LIMIT - Math.min(PROCESS_LIMIT / 4, 8192);

  private static final Logger LOGGER = LoggerFactory.getLogger(DescriptorLimit.class);

  private final long limit;
  private final Counter rejections;

  /** Creates a handler that closes the sockets whose descriptor is {@code limit} or higher. */
  public DescriptorLimit(long limit, MeterRegistry registry) {
    this.limit = limit;
    rejections =
        Counter.builder("tidemark.descriptor.rejections")
            .description("Connections closed to keep the reserve of file descriptors")
            .register(registry);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    Channel channel = (Channel) message;
    if (NettyTransport.isDescriptorBelow(channel, limit)) {
      context.fireChannelRead(channel);
      return;
    }
    // The channel has no event loop yet, which close() needs.
    channel.unsafe().closeForcibly();
    rejections.increment();
    if (Long.bitCount((long) rejections.count()) == 1) {
      LOGGER.warn(
          "Rejected {} connections to keep a reserve of file descriptors; raise the limit of {} open files",
          (long) rejections.count(),
          PROCESS_LIMIT);
    }
  }
}

package io.tidemark.server.delivery;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.tidemark.mysql.decode.TransactionDecoder;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.server.log.CommittedLog;
import io.tidemark.server.log.PositionExpiredException;
import java.io.UncheckedIOException;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Classifies failures to read a position, and reports undecodable transactions. Thread-safe. */
final class DecodeFailures {
  private static final Logger LOGGER = LoggerFactory.getLogger(DecodeFailures.class);

  private final AtomicLong lastFailedPosition = new AtomicLong();
  private final Counter fallbacks;
  private final ThreadLocal<TransactionDecoder> threadDecoders;

  DecodeFailures(CommittedLog log, MeterRegistry registry) {
    Gauge.builder(
            "tidemark.stream.failed",
            () -> lastFailedPosition.get() >= log.getFirstPosition() ? 1 : 0)
        .description("1 while the log retains a transaction that could not be decoded")
        .register(registry);
    fallbacks =
        Counter.builder("tidemark.stream.decode.fallbacks")
            .description("Decodings that replaced changes by undetermined cascade events")
            .register(registry);
    threadDecoders = ThreadLocal.withInitial(this::createDecoder);
  }

  /** Returns the calling thread's decoder, which need not parse its table maps again. */
  TransactionDecoder getThreadDecoder() {
    return threadDecoders.get();
  }

  /** Returns a decoder whose fallbacks are counted. */
  TransactionDecoder createDecoder() {
    return new TransactionDecoder(fallbacks::increment);
  }

  /** Returns the error that a subscriber gets at {@code position}. */
  TidemarkException handleFailure(Throwable error, long position) {
    if (error instanceof TidemarkException refusal) {
      return refusal;
    }
    if (error instanceof PositionExpiredException) {
      return TidemarkException.of(ErrorCode.POSITION_EXPIRED, String.valueOf(error.getMessage()));
    }
    if (error instanceof UncheckedIOException || error instanceof OutOfMemoryError) {
      return TidemarkException.of(
          ErrorCode.UNAVAILABLE, "cannot read log position " + position + ": " + error, error);
    }
    if (lastFailedPosition.getAndSet(position) != position) {
      LOGGER.error("Cannot decode the transaction at position {}", position, error);
    }
    return TidemarkException.of(
        ErrorCode.INTERNAL,
        "cannot decode the transaction at position " + position + ": " + error.getMessage(),
        error);
  }
}

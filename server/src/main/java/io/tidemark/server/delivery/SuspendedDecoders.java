package io.tidemark.server.delivery;

import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the decoders with which recent loads ended, so that the next load need not seek. They
 * belong to no subscriber, and the oldest are discarded. Thread-safe.
 */
final class SuspendedDecoders {
  private static final long MAX_DECODER_BYTES = Runtime.getRuntime().maxMemory() / 12;

  private final Map<BatchKey, ReplayDecoder> decoders = new LinkedHashMap<>();
  private long decoderBytes;

  synchronized @Nullable ReplayDecoder takeDecoder(BatchKey key) {
    ReplayDecoder decoder = decoders.remove(key);
    if (decoder != null) {
      decoderBytes -= decoder.getRetainedBytes();
    }
    return decoder;
  }

  synchronized void suspendDecoder(BatchKey nextKey, ReplayDecoder decoder) {
    if (!decoder.hasRemaining() || decoders.putIfAbsent(nextKey, decoder) != null) {
      decoder.close();
      return;
    }
    decoderBytes += decoder.getRetainedBytes();
    var iterator = decoders.values().iterator();
    while (decoderBytes > MAX_DECODER_BYTES && decoders.size() > 1) {
      ReplayDecoder oldest = iterator.next();
      iterator.remove();
      decoderBytes -= oldest.getRetainedBytes();
      oldest.close();
    }
  }
}

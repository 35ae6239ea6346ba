package io.tidemark.server.http;

import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.server.limit.FairLimit;
import io.tidemark.server.security.Principal;
import java.util.HashMap;
import java.util.Map;

/**
 * Bounds the requests in progress and the memory of their bodies, and leaves half of each limit to
 * other API keys. Thread-safe.
 */
final class RequestQuotas {
  /** A smaller request is served even while other API keys have exhausted the memory. */
  static final int SMALL_BODY_BYTES = 16 << 10;

  /** The resources of one request. */
  final class Permit {
    private final Principal principal;
    private long byteCount;

    private Permit(Principal principal) {
      this.principal = principal;
    }

    /**
     * Reserves memory, or throws {@code OVERLOADED} if other requests have exhausted it. The limit
     * ignores this request's own size, so that a row larger than the limit stays readable.
     */
    void reserveBytes(long additionalBytes) {
      synchronized (RequestQuotas.this) {
        long principalBytes = bytesByPrincipal.getOrDefault(principal, 0L);
        if (principalBytes - byteCount >= settings.maxBufferedBytes() / 2
            || (totalBytes - byteCount >= settings.maxBufferedBytes()
                && byteCount + additionalBytes >= SMALL_BODY_BYTES)) {
          throw TidemarkException.of(
              ErrorCode.OVERLOADED,
              "the requests of API key '%s' already buffer %d bytes"
                  .formatted(principal, principalBytes));
        }
        addBytes(additionalBytes);
      }
    }

    void release() {
      requestLimit.release(principal, 1);
      synchronized (RequestQuotas.this) {
        addBytes(-byteCount);
      }
    }

    private void addBytes(long deltaBytes) {
      byteCount += deltaBytes;
      totalBytes += deltaBytes;
      if (bytesByPrincipal.merge(principal, deltaBytes, Long::sum) == 0) {
        bytesByPrincipal.remove(principal);
      }
    }
  }

  private final HttpSettings settings;
  private final Map<Principal, Long> bytesByPrincipal = new HashMap<>();
  private final FairLimit requestLimit;
  private long totalBytes;

  RequestQuotas(HttpSettings settings) {
    this.settings = settings;
    this.requestLimit = new FairLimit(settings.maxConnections());
  }

  /** Admits one request, or throws {@code OVERLOADED}. */
  Permit acquirePermit(Principal principal) {
    if (!requestLimit.tryAcquire(principal, 1)) {
      throw TidemarkException.of(
          ErrorCode.OVERLOADED,
          "the requests and streams of API key '%s' use its share of http.max_connections=%d"
              .formatted(principal, settings.maxConnections()));
    }
    return new Permit(principal);
  }
}

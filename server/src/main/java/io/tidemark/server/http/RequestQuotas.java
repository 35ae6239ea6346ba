package io.tidemark.server.http;

import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.server.limit.FairLimit;
import io.tidemark.server.limit.MemoryAccount;
import io.tidemark.server.limit.MemoryBudget;
import io.tidemark.server.limit.MemoryLease;
import io.tidemark.server.security.Principal;
import java.util.List;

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
    private long arrayBytes;
    private MemoryLease lease = MemoryLease.NONE;

    private Permit(Principal principal) {
      this.principal = principal;
    }

    /**
     * Reserves memory, or throws {@code OVERLOADED} if other requests have exhausted it. The limit
     * ignores this request's own size, so that a row larger than the limit stays readable.
     */
    void reserveBytes(long additionalBytes) {
      synchronized (RequestQuotas.this) {
        long principalBytes = byteShares.getUsedAmount(principal);
        long otherBytes = byteShares.getUsedAmount() - byteCount;
        if (principalBytes - byteCount >= settings.maxBufferedBytes() / 2
            || (otherBytes >= account.getAvailableCapacityBytes()
                && byteCount + additionalBytes >= SMALL_BODY_BYTES)) {
          throw TidemarkException.of(
              ErrorCode.OVERLOADED,
              "the requests of API key '%s' already buffer %d bytes"
                  .formatted(principal, principalBytes));
        }
        if (additionalBytes > 0) {
          byteShares.forceAcquire(principal, additionalBytes);
          account.addBytes(additionalBytes);
          byteCount += additionalBytes;
        }
      }
    }

    /** Reserves and allocates the response's body, which then also delays further large rows. */
    byte[] allocateBody(long length) {
      reserveBytes(length);
      byte[] array = memory.getLargeRows().allocateEncoding(length);
      lease = account.leaseArrays(List.of(array));
      arrayBytes = length;
      account.addBytes(-length);
      return array;
    }

    void release() {
      requestLimit.release(principal, 1);
      if (byteCount > 0) {
        byteShares.release(principal, byteCount);
        account.addBytes(arrayBytes - byteCount);
        lease.release();
      }
    }
  }

  private final HttpSettings settings;
  private final MemoryBudget memory;
  private final MemoryAccount account;
  private final FairLimit byteShares;
  private final FairLimit requestLimit;

  RequestQuotas(HttpSettings settings, MemoryBudget memory) {
    this.settings = settings;
    this.memory = memory;
    this.account = memory.getAccount("http_bodies", settings.maxBufferedBytes());
    this.byteShares = new FairLimit(settings.maxBufferedBytes());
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

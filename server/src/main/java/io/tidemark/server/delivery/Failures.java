package io.tidemark.server.delivery;

import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.TidemarkException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Converts failures to the errors that clients receive. Stateless and thread-safe. */
public final class Failures {
  private static final Logger LOGGER = LoggerFactory.getLogger(Failures.class);

  private Failures() {}

  /** Returns the client's error for {@code failure}, and logs the failure if it is unexpected. */
  public static TidemarkException translate(Throwable failure) {
    if (TidemarkException.unwrapFailure(failure) instanceof TidemarkException error) {
      return error;
    }
    LOGGER.error("Request failed unexpectedly", failure);

    return TidemarkException.of(ErrorCode.INTERNAL, failure.toString(), failure);
  }

  /** Returns the result of the completed {@code future}, or throws its translated failure. */
  public static <T extends @Nullable Object> T getResult(CompletableFuture<T> future) {
    try {
      return future.join();
    } catch (CompletionException e) {
      throw translate(e);
    }
  }
}

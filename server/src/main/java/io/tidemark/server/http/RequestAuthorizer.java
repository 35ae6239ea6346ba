package io.tidemark.server.http;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.server.http.HttpRouter.Access;
import io.tidemark.server.security.ApiKeys;
import io.tidemark.server.security.Principal;
import org.jspecify.annotations.Nullable;

/** Checks a request's credential before its body is read. Thread-safe. */
record RequestAuthorizer(ApiKeys apiKeys) {
  private static final String BEARER_PREFIX = "Bearer ";

  static @Nullable String findBearerToken(HttpHeaders headers) {
    String value = headers.get(HttpHeaderNames.AUTHORIZATION, "");
    return value.regionMatches(true, 0, BEARER_PREFIX, 0, BEARER_PREFIX.length())
        ? value.substring(BEARER_PREFIX.length()).strip()
        : null;
  }

  /** Returns the caller, or null for a public route. Throws if the caller lacks {@code access}. */
  @Nullable Principal authorizeRequest(HttpHeaders headers, Access access) {
    if (access == Access.PUBLIC) {
      return null;
    }
    String apiKey = findBearerToken(headers);
    if (apiKey == null) {
      throw TidemarkException.of(
          ErrorCode.UNAUTHENTICATED, "the header 'Authorization: Bearer API_KEY' is missing");
    }
    Principal principal =
        access == Access.LAST_KNOWN_KEY
            ? apiKeys.authenticateLastKnown(apiKey)
            : apiKeys.authenticate(apiKey);
    if (principal == null) {
      throw TidemarkException.of(ErrorCode.UNAUTHENTICATED, "the API key is unknown or revoked");
    }
    if ((access == Access.ADMIN_KEY && !principal.isAdmin())
        || (access == Access.GATEWAY_KEY && !principal.mayActAsGateway())) {
      throw TidemarkException.of(
          ErrorCode.PERMISSION_DENIED, "this request requires the admin key");
    }
    return principal;
  }
}

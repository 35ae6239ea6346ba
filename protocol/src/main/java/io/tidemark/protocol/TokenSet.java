package io.tidemark.protocol;

import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The latest known token of each of several shards, which one service passes to another in the
 * header {@link #HEADER_NAME}. Its text is {@code SHARD=TOKEN} pairs, separated by commas.
 * Immutable and thread-safe.
 */
public final class TokenSet {
  /** The name of the HTTP or message header. */
  public static final String HEADER_NAME = "Tidemark-Tokens";

  public static final TokenSet EMPTY = new TokenSet(List.of());

  private static final int MAX_TEXT_LENGTH = 64 << 10;

  private final SortedMap<Integer, Token> tokensByShard = new TreeMap<>();

  private TokenSet(List<Token> tokens) {
    for (Token token : tokens) {
      // The token of a snapshot event can carry a cursor, which holds a key.
      var logToken = new Token(token.historyId(), token.shard(), token.position(), token.index());
      tokensByShard.merge(
          token.shard(), logToken, (first, second) -> second.isAfter(first) ? second : first);
    }
  }

  /** Returns the set with the latest of {@code tokens} for each shard. */
  public static TokenSet of(Token... tokens) {
    return new TokenSet(List.of(tokens));
  }

  /**
   * Parses a header's value, or several that are joined by commas. Null and blank text are empty.
   *
   * @throws TidemarkException if {@code text} is malformed
   */
  public static TokenSet parse(@Nullable String text) {
    if (text == null) {
      return EMPTY;
    }
    if (text.length() > MAX_TEXT_LENGTH) {
      throw TidemarkException.of(
          ErrorCode.REQUEST_TOO_LARGE,
          "%s has %d characters; the limit is %d"
              .formatted(HEADER_NAME, text.length(), MAX_TEXT_LENGTH));
    }
    return new TokenSet(
        Stream.of(text.split(",", -1))
            .filter(pair -> !pair.isBlank())
            .map(TokenSet::parsePair)
            .toList());
  }

  /** Returns this set with {@code token}, unless it has a later one of that shard. */
  public TokenSet with(Token token) {
    return mergeWith(of(token));
  }

  /** Returns the later token of both sets for each shard. */
  public TokenSet mergeWith(TokenSet other) {
    return new TokenSet(Stream.concat(getTokens().stream(), other.getTokens().stream()).toList());
  }

  /** Returns the token of {@code shard}, or null. */
  public @Nullable Token findToken(int shard) {
    return tokensByShard.get(shard);
  }

  /** Returns the tokens in the order of their shards. */
  public List<Token> getTokens() {
    return List.copyOf(tokensByShard.values());
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof TokenSet set && tokensByShard.equals(set.tokensByShard);
  }

  @Override
  public int hashCode() {
    return tokensByShard.hashCode();
  }

  /** Returns the header's value. */
  @Override
  public String toString() {
    return tokensByShard.values().stream()
        .map(token -> token.shard() + "=" + token)
        .collect(Collectors.joining(","));
  }

  private static Token parsePair(String pair) {
    int separatorIndex = pair.indexOf('=');
    Token token = Token.parse(pair.substring(separatorIndex + 1).strip());
    if (separatorIndex < 0
        || !pair.substring(0, separatorIndex).strip().equals(String.valueOf(token.shard()))) {
      throw TidemarkException.of(
          ErrorCode.INVALID_TOKEN,
          "expected '%d=' before the token %s in %s".formatted(token.shard(), token, HEADER_NAME));
    }
    return token;
  }
}

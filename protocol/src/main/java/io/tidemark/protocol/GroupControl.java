package io.tidemark.protocol;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What an operator has set for a consumer group on one shard. Immutable and thread-safe.
 *
 * @param paused whether no member gets the shard
 * @param skippedTokens the tokens of the events that members pass without handling them
 */
public record GroupControl(boolean paused, List<String> skippedTokens) {
  /** The state of a group that runs and skips nothing. */
  public static final GroupControl NONE = new GroupControl(false, List.of());

  /** The limit on the skipped events that a group's offset has not passed. */
  public static final int MAX_SKIPPED_COUNT = 100;

  /** Returns this state after a reset, which delivers skipped events again. */
  public GroupControl withoutSkippedTokens() {
    return new GroupControl(paused, List.of());
  }

  /**
   * Returns this state after {@code request}, or throws {@link ErrorCode#INVALID_REQUEST}.
   *
   * @param offset the group's offset, or null if it is no log position
   */
  public GroupControl applyRequest(GroupRequest request, @Nullable Token offset) {
    return switch (request.action()) {
      case PAUSE -> new GroupControl(true, skippedTokens);
      case RESUME -> new GroupControl(false, skippedTokens);
      case SKIP -> addSkippedToken(Token.parse(String.valueOf(request.offset())), offset);
      default -> this;
    };
  }

  private GroupControl addSkippedToken(Token token, @Nullable Token offset) {
    if (token.isEndOfPosition()) {
      throw TidemarkException.of(
          ErrorCode.INVALID_REQUEST,
          "'token' belongs to a heartbeat, a read or a snapshot row; only a change can be skipped");
    }
    if (offset != null && !token.isAfter(offset)) {
      throw TidemarkException.of(
          ErrorCode.INVALID_REQUEST, "the group's offset has already passed 'token'");
    }
    List<String> tokens =
        Stream.concat(skippedTokens.stream().map(Token::parse), Stream.of(token.withCursor(null)))
            .filter(each -> offset == null || each.isAfter(offset))
            .distinct()
            .map(Token::toString)
            .toList();
    if (tokens.size() > MAX_SKIPPED_COUNT) {
      throw TidemarkException.of(
          ErrorCode.INVALID_REQUEST,
          "the group already skips %d events of shard %d that it has not reached"
              .formatted(MAX_SKIPPED_COUNT, token.shard()));
    }
    return new GroupControl(paused, tokens);
  }
}

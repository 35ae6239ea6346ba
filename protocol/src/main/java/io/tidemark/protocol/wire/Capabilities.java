package io.tidemark.protocol.wire;

import io.tidemark.protocol.ErrorCode;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The protocol extensions and error codes that one side of a connection understands. Immutable and
 * thread-safe.
 *
 * @param names names of {@link Capability} and {@link ErrorCode} constants; unknown ones are
 *     ignored
 */
public record Capabilities(Set<String> names) {
  /** The capabilities of a side that has announced none, and so knows only the base protocol. */
  public static final Capabilities NONE = new Capabilities(Set.of());

  /** The capabilities of this version. */
  public static final Capabilities CURRENT =
      new Capabilities(
          Stream.concat(
                  Arrays.stream(Capability.values()).map(Capability::name),
                  Arrays.stream(ErrorCode.values())
                      .filter(code -> code.getFallback() != null)
                      .map(ErrorCode::name))
              .collect(Collectors.toSet()));

  /** Copies {@code names}. */
  public Capabilities {
    names = Collections.unmodifiableSet(new HashSet<>(names));
  }

  /** Returns whether this side understands {@code capability}. */
  public boolean hasCapability(Capability capability) {
    return names.contains(capability.name());
  }

  /** Returns these capabilities without {@code capability}. */
  public Capabilities withoutCapability(Capability capability) {
    Set<String> remainingNames = new HashSet<>(names);
    remainingNames.remove(capability.name());
    return new Capabilities(remainingNames);
  }

  /** Returns {@code code} if this side understands it, and otherwise its fallback. */
  public ErrorCode mapErrorCode(ErrorCode code) {
    ErrorCode fallback = code.getFallback();
    return fallback == null || names.contains(code.name()) ? code : mapErrorCode(fallback);
  }
}

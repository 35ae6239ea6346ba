package io.tidemark.server.log;

/**
 * The effect of one committed entry. Thread-safe, because nobody modifies the array.
 *
 * @param isAccepted false if the entry was invalid
 * @param lastPosition the committed end after the entry
 * @param commandResult what a {@link ReplicatedState} returned; empty for other entries
 */
public record ApplyResult(boolean isAccepted, long lastPosition, byte[] commandResult) {}

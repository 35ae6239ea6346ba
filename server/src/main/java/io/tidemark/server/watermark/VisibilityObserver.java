package io.tidemark.server.watermark;

/**
 * State that must be updated before the {@code visible} watermark and the event gate advance. Only
 * {@link #prepareRelease} can overlap another call.
 */
public interface VisibilityObserver {
  /** Called when MySQL shows {@code position}, before readers can see it in the watermark. */
  void prepareVisible(long position);

  /** Called before the event gate releases {@code position}, possibly out of order. */
  void prepareRelease(long position);

  /** Called after {@code visible} became unknown. The next position may be lower than the last. */
  void handleInvalidation();
}

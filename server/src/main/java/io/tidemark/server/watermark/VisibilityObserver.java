package io.tidemark.server.watermark;

/** State that must be updated in step with the {@code visible} watermark. Calls never overlap. */
public interface VisibilityObserver {
  /** Called when MySQL shows {@code position}, before readers can see it in the watermark. */
  void prepareVisible(long position);

  /** Called after {@code visible} became void. The next position may be lower than the last. */
  void handleVoid();
}

package io.tidemark.server.config;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Declares a record component as a setting. The declaration is the only source of its default, its
 * check, the error message and its row in docs/configuration.md.
 *
 * <p>The key is the component's name in snake case. The type is {@code int}, {@code long}, {@code
 * double} or {@code Duration}, and an integer whose name contains {@code Bytes} accepts units. A
 * {@code List<String>} holds names, and is empty by default.
 *
 * <p>Defaults and bounds are terms: a literal such as {@code 16MiB}, or a variable that is
 * optionally scaled, such as {@code heap / 8} or {@code segment_bytes * 2}. The variables are
 * {@code heap}, {@code cores}, {@code files} and the keys declared earlier in the same record.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.RECORD_COMPONENT)
public @interface Setting {
  /**
   * The default, which is the lowest of these terms. A {@code String} is always empty by default.
   */
  String[] defaultValue();

  /** The floor of a default that depends on the machine. */
  String defaultMin() default "";

  /** The ceiling of a default that depends on the machine. */
  String defaultMax() default "";

  /** The lowest valid value. Without it, the value must be positive. */
  String min() default "";

  /** The highest valid value. */
  String max() default "";

  /** The meaning, as Markdown. */
  String description();
}

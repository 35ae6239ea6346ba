package io.tidemark.server.admin;

import io.tidemark.server.config.ConfigOverride;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a restart would change on one node: the body of {@code GET} {@value #PATH}. Immutable.
 *
 * @param topologyVersion the version whose overrides the node has stored
 */
public record ConfigReport(long topologyVersion, List<Difference> differences) {
  public static final String PATH = "/v1/admin/config";

  /**
   * Takes a {@link Proposal}, and fails with {@code INVALID_REQUEST} if the node could not run it.
   */
  public static final String CHECK_PATH = PATH + "/check";

  /** A null value is MySQL's or Tidemark's default. */
  public record Difference(String key, @Nullable String running, @Nullable String configured) {}

  /** All overrides of the cluster after a change. */
  public record Proposal(List<ConfigOverride> overrides) {}
}

package io.tidemark.server.group;

import io.tidemark.protocol.Selection;
import io.tidemark.protocol.TableSets;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The events that a request declares for a group. Immutable.
 *
 * @param tables as {@link TableSets} lists them
 * @param select the rows and columns of {@code tables}, or null for all of them
 */
record GroupDefinition(List<String> tables, @Nullable Selection select) {}

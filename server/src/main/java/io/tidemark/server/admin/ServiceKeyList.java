package io.tidemark.server.admin;

import io.tidemark.server.security.ApiKeyRecord;
import java.util.List;

/**
 * All service keys of a shard: the body of {@code GET /v1/admin/keys}, and a snapshot. Immutable.
 */
record ServiceKeyList(List<ApiKeyRecord> keys) {}

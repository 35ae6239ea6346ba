package io.tidemark.mysql.control;

import java.util.Map;

/**
 * Enables the performance schema, which shows a writer's variables and the holders of locks.
 * Stateless.
 */
final class PerformanceSchemaOptions {
  /**
   * Without instruments, these tables stay empty. See
   * journal/decisions/accepting-every-statement.md.
   */
  private static final String UNUSED_SIZES =
      """
      accounts_size digests_size error_size events_stages_history_long_size
      events_stages_history_size events_statements_history_long_size events_statements_history_size
      events_transactions_history_long_size events_transactions_history_size
      events_waits_history_long_size events_waits_history_size hosts_size max_cond_instances
      max_digest_length max_file_handles max_file_instances max_index_stat
      max_mutex_instances max_prepared_statements_instances max_program_instances
      max_rwlock_instances max_socket_instances max_sql_text_length max_table_handles
      max_table_instances max_table_lock_stat session_connect_attrs_size users_size
      max_cond_classes max_file_classes max_memory_classes max_mutex_classes max_rwlock_classes
      max_socket_classes max_stage_classes max_statement_classes
      """;

  private PerformanceSchemaOptions() {}

  /** Adds the minimal sizes to {@code options}, unless the user has enabled the schema. */
  static void addOptions(Map<String, String> options) {
    String userValue = options.put("performance_schema", "ON");
    // The prefix only makes this a second occurrence of the option.
    options.put("loose_performance_schema_instrument", "wait/lock/metadata/sql/mdl=COUNTED");
    if (userValue == null || userValue.matches("(?i)OFF|FALSE|0")) {
      options.putIfAbsent("performance_schema_instrument", "%=OFF");
      for (String name : UNUSED_SIZES.strip().split("\\s", -1)) {
        options.putIfAbsent("performance_schema_" + name, "0");
      }
    }
  }
}

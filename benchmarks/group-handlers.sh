#!/usr/bin/env bash
# Measures a consumer group with 1,000 handler threads on a temporary shard. The scenarios run
# concurrently, each with its own process and table.
#
#   group-handlers.sh NO_FAILURES SLOW_CALLS RETRIES DELETES HOT_KEY DEAD_LETTERS
#
#   BASELINE_CHECKOUT  a built checkout whose client alternates with this one's; default: none
set -euo pipefail

root_directory=$(dirname "${BASH_SOURCE[0]}")/..
# shellcheck source=benchmarks/temporary-cluster.sh
source "$root_directory/benchmarks/temporary-cluster.sh"

"${JAVA_HOME:+$JAVA_HOME/bin/}javac" -proc:none -d "$data_directory/classes" -cp "$("$tidemark" classpath)" \
  "$root_directory/testkit/src/test/java/io/tidemark/testkit/group/HandlerBenchmark.java"
for round in 1 2 3; do
  for checkout in "$root_directory" ${BASELINE_CHECKOUT:+"$BASELINE_CHECKOUT"}; do
    echo "round=$round checkout=$checkout"
    classpath=$data_directory/classes:$("$checkout/bin/tidemark" classpath)
    printf '%s\n' "$@" | xargs -n 1 -P 0 "${JAVA_HOME:+$JAVA_HOME/bin/}java" -Xmx512m -cp "$classpath" \
      io.tidemark.testkit.group.HandlerBenchmark "$TIDEMARK_CLIENT_CONFIG" ||
      [[ $checkout != "$root_directory" ]] # A baseline can lack a scenario's options.
  done
done

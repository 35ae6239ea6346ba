#!/usr/bin/env bash
# Runs RaftBenchmark with one optimization removed at a time; see journal/decisions/raft-hand-offs.md.
# Usage: run.sh build, and then run.sh VARIANT... The variant "all" is the full default benchmark.
# MODE=all runs the full benchmark for the other variants too.
set -euo pipefail
cd "$(dirname "$0")/../.."
source_directory=server/src/main/java/io/tidemark/server/consensus/raft
output_directory=server/target/raft-variants

get_classpath() {
  echo "server/target/test-classes:server/target/classes:$(cat server/target/test.classpath)"
}

# Compiles the class $2, edited by the sed script $3, as the variant $1.
build_variant() {
  local directory=$output_directory/$1
  mkdir -p "$directory"
  sed "$3" "$source_directory/$2.java" >"$directory/$2.java"
  if cmp -s "$source_directory/$2.java" "$directory/$2.java"; then
    echo "variant $1 no longer changes $2.java" >&2
    exit 1
  fi
  javac -nowarn -proc:none -cp "$(get_classpath)" -d "$directory" "$directory/$2.java"
}

if [[ $1 == build ]]; then
  mvn -B -q -Dquick -pl server -am test-compile dependency:build-classpath \
    -Dmdep.outputFile=target/test.classpath
  rm -rf "$output_directory"
  build_variant wheel-timers JraftTimerFactory 's/new DefaultTimer(1, name)/super.createTimer(name)/'
  build_variant pooled-send JraftThreads 's/task.run();/super.execute(task);/'
  build_variant pooled-acknowledgment JraftRpcClient 's/(call.isInline())/(false)/'
  build_variant no-entry-cache EntryCache 's/CAPACITY_BYTES = .*;/CAPACITY_BYTES = 0;/'
  build_variant no-commit-notice CommitNotifier '/primaryVisible().addListener/d'
  build_variant queue-threads JraftQueue 's/MAX_EVENT_LOOP_BACKLOG = .*;/MAX_EVENT_LOOP_BACKLOG = 0;/'
  mkdir "$output_directory/stock"
  cp -r "$output_directory"/*/io "$output_directory/stock/"
  build_variant proposal-thread RaftNode 's/transport::submitTask/task -> false/'
  build_variant disk-thread RaftNode 's/transport::submitToCurrentInboundLoop/task -> false/'
  build_variant large-appends-inline RaftNode 's/64 << 10/64 << 20/'
  build_variant apply-thread RaftNode 's/transport::submitToCurrentLoop/task -> false/'
  # In these two, one node always waits 2 ms before each fsync, so that it needs fewer.
  delay='java.util.concurrent.locks.LockSupport.parkNanos(2_000_000);'
  state='context.tracker().getState()'
  build_variant delayed-leader JraftLogStorage "s/long startNs/if ($state.isLeader()) $delay &/"
  build_variant delayed-follower JraftLogStorage "s/long startNs/if (context.getMembers().stream()\
    .map(member -> member.getIp()).filter(id -> !id.equals($state.leaderId())).findFirst()\
    .orElseThrow().equals(context.config().nodeId())) $delay &/"
  exit
fi

for variant in "$@"; do
  mode=${MODE:-$([[ $variant == all ]] && echo all || echo latency)}
  java -Xmx1g -XX:MaxGCPauseMillis=10 -Dorg.slf4j.simpleLogger.defaultLogLevel=error \
    -cp "$output_directory/$variant:$(get_classpath)" \
    io.tidemark.server.consensus.raft.RaftBenchmark "$mode" | sed "/^warm-up/d; s/^/$variant /"
done

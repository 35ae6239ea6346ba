#!/usr/bin/env bash
# Shows that the tests can fail. In a temporary copy of HEAD it removes one safety mechanism at a
# time, and expects each named test to pass before and fail after; see journal/decisions/safety-removals.md.
# Usage: run.sh [REMOVAL...]
set -euo pipefail
declare -r selected_removals=" $* "
declare -r source_directory=server/src/main/java/io/tidemark/server
declare -r root=../../../../../../.. # Relative to source_directory
declare -A has_passed=()
exit_status=0

work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
git -C "$(dirname "$0")/../.." archive HEAD | tar -x -C "$work_directory"
cd "$work_directory"

run_test() {
  rm -rf ./*/target/{failsafe-reports,fault-clusters} # Failsafe would report an earlier failure again.
  if [[ $1 == *:* ]]; then # A campaign's PROFILE:SCENARIO
    mvn -B -q -Dquick -Plong -pl integration-tests -am verify -Dtest=None -Dit.test=FaultCampaignIT \
      -Dfault.count=1 "-Dfault.profile=${1%:*}" "-Dfault.names=${1#*:}"
  elif [[ ${1%#*} == *IT ]]; then
    mvn -B -q -Dquick -pl integration-tests -am verify -Dtest=None "-Dit.test=$1"
  else
    mvn -B -q -Dquick -pl server -am test "-Dtest=$1"
  fi >test.log 2>&1
}

# Arguments: the removal's name, the source file, the sed script, and the tests.
check_removal() {
  local name=$1 file=$source_directory/$2 script=$3 test
  shift 3
  [[ $selected_removals == "  " || $selected_removals == *" $name "* ]] || return 0
  for test in "$@"; do
    if [[ -z ${has_passed[$test]:-} ]] && ! run_test "$test"; then
      cat test.log
      echo "$test fails without any removal" >&2
      exit 1
    fi
    has_passed[$test]=true
  done
  cp "$file" original.txt
  sed -i "$script" "$file"
  for test in "$@"; do
    if ! run_test "$test" && grep -q 'Tests run:' test.log; then
      echo "DETECTED: $name by $test"
      grep -m 1 '^seed ' test.log || true
      grep -hs -m 2 -A 1 -E '^VIOLATED|The cluster failed' ./*/target/fault-clusters/*.log || true
      grep -m 1 -A 5 -E '^\[ERROR\] (Failures|Errors): *$' test.log | cut -c 1-300
    else
      echo "NOT DETECTED: $name by $test"
      exit_status=1
    fi
  done
  cp original.txt "$file"
}

simulation='SimulationTest#keepsInvariants'
check_removal event-gate watermark/Watermarks.java \
  's/Math.min(durable.get(), primaryVisible.get())/durable.get()/' \
  "$simulation" 'GateIT#emitsNothingBetweenAcknowledgmentAndVisibility'
check_removal read-gate read/GatedRequest.java \
  's/this.position = position;/this.position = 0;/' \
  "$simulation" 'GateIT#onlyCachedReadsUseReplicaWhoseMysqlIsPaused'
check_removal fill-look-back cache/FillResult.java \
  's/!changedKeys.contains(key)/true/' \
  "$simulation" RowCacheTest
# The leader counts each append as stored by the follower as soon as it is sent.
check_removal quorum-wait consensus/raft/JraftRpcClient.java \
  's/byte\[\] body = ((Message)/if (call.isInline()) callback.executor().execute(() ->\
     response.complete(AppendEntriesResponse.newBuilder().setSuccess(true)\
       .setTerm(((AppendEntriesRequest) request).getTerm()).build().toByteArray())); &/' \
  'GateIT#confirmsAndEmitsNothingWhileBothFollowersArePaused' \
  'RaftConsensusIT#discardsUncommittedEntriesOfFormerLeader'
check_removal rewind role/Stopped.java \
  's/state.primaryTerm() == 0/true/' \
  "$simulation" 'RoleRecoveryIT#rewindsUnacknowledgedTransaction'
check_removal recovery-rule consensus/recovery/RecoveryRule.java \
  's/EntryId requiredId;/EntryId requiredId = EntryId.NONE;/' \
  "$simulation" 'RaftConsensusIT#electsNoLaggingNodeWithVoteOfDamagedNode' FaultIT
check_removal gateway-read-gate gateway/TransactionAssembler.java \
  's/getCompletePosition(batch.resumeToken())/& + 1/' clients:gateway-stop
check_removal gateway-timeout gateway/GatewayShard.java \
  's/SECONDS.toNanos(3)/SECONDS.toNanos(300)/' clients:gateway-partition-from-shard
check_removal ping-timeout "$root/client-core/src/main/java/io/tidemark/client/internal/routing/NodeLink.java" \
  's/silenceNs >= PING_TIMEOUT_NS/false/' clients:client-partition-both-replicas
check_removal cascade-events "$root/mysql/src/main/java/io/tidemark/mysql/decode/CascadeResolver.java" \
  's/child != null && visitedEffects/child != null \&\& !child.isDelete \&\& visitedEffects/' \
  clients:gateway-stop
check_removal cascade-invalidation change/CacheEffects.java \
  '/CacheEffect fromCascade/,/^  }/s/change.table()/new TableName("other", "other")/' clients:gateway-stop
check_removal keys-only-deletes delivery/BatchEncoder.java \
  's/^  private void copyEvent.*/& if (format == EventFormat.BINARY_KEYS_ONLY \&\& event.after() == null) return;/' \
  clients:gateway-stop
# An evicted segment is overwritten while the index still refers to it.
check_removal eviction cache/RecordRing.java \
  's/segments.set(getSlot(number - maxSegmentCount), null);/Segment old = segments.get(getSlot(number - maxSegmentCount));\
     if (old != null) old.bytes()[200] ^= 1;/' eviction:client-partition-replica
check_removal quarantine-gate read/QuarantineGate.java \
  's/mark == null || isPrimary()/true/' repair:kill-mysql-replica-in-quarantine
check_removal quarantine-file supervisor/QuarantineFile.java \
  's/!Files.exists(file)/true/' repair:kill-node-replica-in-quarantine
check_removal interrupted-handler "$root/client-core/src/main/java/io/tidemark/client/internal/group/ShardProcessor.java" \
  's/Thread.interrupted() || context.workers().isStopped()/false/' 'GroupFaultIT#sinksEqualTheTable'
exit "$exit_status"

#!/usr/bin/env bash
# Repeats the scripts in integration-tests/src/test/resources/sql-cases beside open-loop writers of
# another table at 1,458 tx/s, alternately on one plain MySQL server and on a Tidemark shard.
# It prints the writers' rates, and fails if the shard's term changes or another connection closes.
# Usage: sql-cases.sh [RUN_COUNT [ROUND_COUNT [CASE_REGEX]]]
# The default omits memory_temporary_table, which fails on plain MySQL.
set -euo pipefail

cd "$(dirname "$(realpath "$0")")/.."
mkdir -p target
mvn --batch-mode -Dquick -pl integration-tests -am verify -Dtest=None -Dit.test=SqlCaseLoadBenchmark \
  -Drun.count="${1:-3}" -Dround.count="${2:-3}" -Dsql.cases="${3:-(?!memory_).*}" |
  tee target/sql-cases.log | sed -un -e 's/^result //p' -e '/^\[ERROR\]/p'

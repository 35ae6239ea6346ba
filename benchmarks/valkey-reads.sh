#!/usr/bin/env bash
# Usage: valkey-reads.sh VALKEY_DIRECTORY
# Prints the rows per second of one saturated Valkey thread, with the connection count, value size,
# row counts and request shapes of CachedReadBenchmark. Listens on 127.0.0.1:13420.
set -euo pipefail
(($# == 1)) || { echo "usage: $0 VALKEY_DIRECTORY" >&2; exit 2; }
declare -r bin_directory=$1/bin port=13420
data_directory=$(mktemp -d)
trap 'jobs -p | xargs -r kill; wait; rm -rf "$data_directory"' EXIT

run_cli() { "$bin_directory/valkey-cli" -h 127.0.0.1 -p $port "$@"; }

# Prints the server's time and CPU time in seconds, and its hit count.
get_counters() {
  run_cli info | awk -F: '{ info[$1] = $2 } END { printf "%.6f %.6f %.0f\n",
    info["server_time_usec"] / 1e6, info["used_cpu_sys"] + info["used_cpu_user"], info["keyspace_hits"] }'
}

"$bin_directory/valkey-server" --bind 127.0.0.1 --port $port --save '' --dir "$data_directory" \
  >"$data_directory/log" &
until grep -qs 'Ready to accept' "$data_directory/log"; do
  kill -0 $! || { cat "$data_directory/log" >&2; exit 1; }
  sleep 0.1
done

echo row_count,shape,rows_per_s,rows_per_cpu_s
for row_count in 1500 100000; do
  seq 0 $((row_count - 1)) | awk '{ printf "SET key:%012d %0280d\r\n", $1, $1 }' |
    run_cli --pipe >/dev/null
  for shape in 8x1 32x1 256x1 1x32 8x32; do
    pipeline_depth=${shape%x*} key_count=${shape#*x}
    request=(GET)
    ((key_count == 1)) || request=(MGET)
    for _ in $(seq "$key_count"); do request+=(key:__rand_int__); done
    "$bin_directory/valkey-benchmark" -h 127.0.0.1 -p $port -c 48 --threads 6 -n 2000000000 \
      -r $row_count -P "$pipeline_depth" "${request[@]}" >/dev/null &
    sleep 1
    start_counters=$(get_counters)
    sleep 3
    echo "$row_count $shape $start_counters $(get_counters)" |
      awk '{ printf "%d,%s,%.0f,%.0f\n", $1, $2, ($8 - $5) / ($6 - $3), ($8 - $5) / ($7 - $4) }'
    kill $!
    wait $! || true
  done
done

#!/usr/bin/env bash
# Measures the archive's lag under load, and the rate at which a restore applies that log.
#
# Usage: benchmarks/restore.sh NEW_DIRECTORY BASE_PORT [BENCH_OPTION...]
# It uses 40 ports from BASE_PORT on, and needs curl and jq.
set -euo pipefail
directory=$(realpath -m "${1:?a new directory}")
declare -ri base_port=${2:?the first port}
tidemark=$(dirname "$0")/../bin/tidemark
declare -r directory tidemark
declare -r url=file://$directory/archive client_config=$directory/source/client.json
mkdir "$directory" "$directory/archive"
trap '"$tidemark" cluster stop --data-dir "$directory/source"' EXIT

# Creates the files of a local cluster named $1 with the first port $2, without data.
create_cluster() {
  "$tidemark" cluster start --data-dir "$directory/$1" --base-port "$2" >/dev/null
  "$tidemark" cluster stop --data-dir "$directory/$1" >/dev/null
}

print_lag_seconds() {
  curl --silent --header "Authorization: Bearer $(jq --raw-output .api_key "$client_config")" \
    "$(jq --raw-output '.shards[0].nodes[0].http_url' "$client_config")/metrics" |
    awk '/^tidemark_archive_lag_seconds/ { print $NF }'
}

create_cluster target $((base_port + 20))
create_cluster source "$base_port"
sed -i "s|^settings:.*|settings: {archive: {url: '$url'}}|" "$directory/source/cluster.yaml"
"$tidemark" cluster start --data-dir "$directory/source" >/dev/null
until compgen -G "$directory/archive/*/*/backups/*.manifest" >/dev/null; do sleep 1; done

"$tidemark" bench --client-config "$client_config" --consumers 1 "${@:3}" >"$directory/bench.txt" &
while kill -0 $! 2>/dev/null; do
  print_lag_seconds >>"$directory/lag.txt"
  sleep 0.5
done
cat "$directory/bench.txt"
echo "Highest lag of the archive: $(sort --general-numeric-sort "$directory/lag.txt" | tail -n 1) s"
sleep 5
"$tidemark" cluster stop --data-dir "$directory/source" >/dev/null
du --summarize --human-readable "$directory"/archive/*/*/*

for _ in 1 2 3; do
  rm -rf "$directory"/target/data/s0-a
  time "$tidemark" restore --config "$directory/target/cluster.yaml" --shard 0 --archive "$url"
done

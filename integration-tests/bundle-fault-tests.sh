#!/usr/bin/env bash
# Usage: bundle-fault-tests.sh NEW_DIRECTORY
# Builds a directory that runs the long fault set on a machine with Java and MySQL but no Maven.
set -euo pipefail
(($# == 1)) || { echo "usage: $0 NEW_DIRECTORY" >&2; exit 2; }
mkdir "$1"
bundle_directory=$(realpath "$1")
cd "$(dirname "$0")/.."

mvn --quiet --batch-mode -Dquick -DskipTests --projects integration-tests --also-make \
  package dependency:build-classpath -Dmdep.outputFile=target/test-classpath.txt
mkdir "$bundle_directory"/{lib,test-lib}
cp -r bin conf integration-tests/target/test-classes "$bundle_directory"
cp cli/target/tidemark-cli.jar "$bundle_directory/lib"
xargs --delimiter=: cp --target-directory="$bundle_directory/lib" <cli/target/classpath.txt
grep -oE '[^:]*/((assertj-core|awaitility|hamcrest|mysql-binlog-connector-java)-[^:/]*|tidemark-[^:/]*-tests)\.jar' integration-tests/target/test-classpath.txt |
  xargs --delimiter='\n' cp --target-directory="$bundle_directory/test-lib"

cat >"$bundle_directory/run-fault-tests" <<'SCRIPT'
#!/usr/bin/env bash
# Usage: run-fault-tests [-Dfault.NAME=VALUE...]. Writes its results to ./target.
bundle_directory=$(dirname "$(realpath "$0")")
exec "${JAVA_HOME:+$JAVA_HOME/bin/}java" "$@" "-Dtidemark.launcher=$bundle_directory/bin/tidemark" \
  "-Dtidemark.project.directory=$bundle_directory" -Dorg.slf4j.simpleLogger.log.io.tidemark.client=warn \
  -cp "$bundle_directory/test-classes:$bundle_directory/lib/*:$bundle_directory/test-lib/*" \
  io.tidemark.it.fault.FaultCampaignIT
SCRIPT
chmod +x "$bundle_directory/run-fault-tests"

#!/bin/bash
# withheld.sh CHECKOUT. Exits with 1 on the bug. CONTROL=1 creates the znode with an open ACL.
d=$(mktemp -d); export SIGNALBOX_JAVA_OPTS="-Xmx300m -XX:TieredStopAtLevel=1"
trap '$1/bin/signalbox local down --dir $d >/dev/null; rm -rf $d' EXIT
$1/bin/signalbox local up --dir $d --servers 2 >/dev/null || exit 2
for i in 1 2 3; do $JAVA_HOME/bin/java -cp "$(ls $1/dist/*/chaos/{zookeeper,slf4j,netty,audience,commons}*.jar | tr '\n' :)" "$(dirname "$0")/Withheld.java" "$(cat $d/connect)" 2>&1 | grep -v SLF4J; code=${PIPESTATUS[0]}; done
exit $code

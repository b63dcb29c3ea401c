#!/usr/bin/env bash
# time-wide.sh CHECKOUT|zookeeper DIR PORT WORKLOAD...: runs time-wide.java on a fresh cluster.
# TLS=1 and SASL=1 turn those on. UP has more options for 'local up'. WARM and TIMED are seconds.
set -euo pipefail
root=$(dirname "$(dirname "$(readlink -f "$0")")")
source "$root/bin/toolchain.sh"
find_jdk
side=$1 dir=$2 port=$3 cluster=$2/cluster client=() up=(--servers 3) reference=$root/bin/zookeeper-reference
shift 3
[[ ! ${UP:-} ]] || read -ra up <<<"$UP"
"$reference" fetch
for part in client framework recipes; do
  [[ -f $root/dist/curator/curator-$part-5.9.0.jar ]] || maven --quiet --file "$root/testing/bench/zookeeper/pom.xml" dependency:copy \
    -Dartifact=org.apache.curator:curator-$part:5.9.0 -DoutputDirectory="$root/dist/curator"
done
mkdir -p "$dir"
cd "$dir"
export ZOOKEEPER_JAVA_OPTS=
if [[ ${SASL:-} ]]; then
  module='org.apache.zookeeper.server.auth.DigestLoginModule required'
  echo "Server { $module user_ann=\"secret\"; };" >server.jaas
  echo "Client { $module username=\"ann\" password=\"secret\"; };" >client.jaas
  up+=(--set "auth.jaas-file=$dir/server.jaas")
  client+=(-Djava.security.auth.login.config=client.jaas -Dzookeeper.fips-mode=false)
  ZOOKEEPER_JAVA_OPTS+=" -Djava.security.auth.login.config=$dir/server.jaas -Dzookeeper.fips-mode=false"
  ZOOKEEPER_JAVA_OPTS+=" -Dzookeeper.authProvider.1=org.apache.zookeeper.server.auth.SASLAuthenticationProvider"
fi
stores() { echo "-Dzookeeper.ssl.trustStore.location=$1/ca.crt -Dzookeeper.ssl.trustStore.type=PEM -Dzookeeper.ssl.keyStore.location=$1/keystore.pem"; }
if [[ ${TLS:-} ]]; then
  up+=(--tls)
  client+=(-Dzookeeper.client.secure=true -Dzookeeper.clientCnxnSocket=org.apache.zookeeper.ClientCnxnSocketNetty)
  ZOOKEEPER_JAVA_OPTS+=" -Dzookeeper.serverCnxnFactory=org.apache.zookeeper.server.NettyServerCnxnFactory"
  ZOOKEEPER_JAVA_OPTS+=" -Dzookeeper.authProvider.2=org.apache.zookeeper.server.auth.X509AuthenticationProvider"
  ZOOKEEPER_JAVA_OPTS+=" -Dzookeeper.client.portUnification=true -Dzookeeper.ssl.hostnameVerification=false $(stores "$cluster/tls/server")"
fi
if [[ $side == zookeeper ]]; then
  trap '"$reference" down --dir "$cluster"; rm -rf "$cluster"' EXIT
  if [[ ${TLS:-} ]]; then
    "$root/bin/signalbox" certificates --dir "$cluster/tls" --host localhost,127.0.0.1 --client local >up.log
    cat "$cluster"/tls/server/tls.{key,crt} >"$cluster/tls/server/keystore.pem"
  fi
  "$reference" up --dir "$cluster" --port "$port" --heap 2g >up.log
  nodes=$(for n in 1 2 3; do echo "server-$n $(<"$cluster/server-$n/pid")"; done)
else
  trap '"$side/bin/signalbox" local down --dir "$cluster" >/dev/null; rm -rf "$cluster"' EXIT
  "$side/bin/signalbox" local up --dir "$cluster" --port "$port" --stores 3 "${up[@]}" >up.log
  nodes=$("$side/bin/signalbox" local status --dir "$cluster" | awk '$3 ~ /^[0-9]+$/ { print $1, $3 }')
fi
[[ ! ${TLS:-} ]] || client+=($(stores "$cluster"/tls/client-*))
"$JAVA_HOME/bin/java" -XX:+UseParallelGC -Xmx3g -Xms2g --enable-native-access=ALL-UNNAMED --sun-misc-unsafe-memory-access=allow \
  -Dorg.slf4j.simpleLogger.defaultLogLevel=off "${client[@]}" -cp "$root/dist/zookeeper/*:$root/dist/curator/*" \
  "$root/journal/time-wide.java" "$(<"$cluster/connect")" "$nodes" "$@"

#!/bin/bash
# Runs remote-console.js in another network namespace than a cluster's. It must be given new
# namespaces for the network and for pids, whose end also ends the cluster.
# Arguments: the launcher, and an empty directory.
set -euo pipefail
signalbox=$1 directory=$2

ip link set lo up
unshare --net sleep infinity &
viewer=$!
while [[ /proc/$viewer/ns/net -ef /proc/self/ns/net ]]; do sleep 0.1; done
ip link add here type veth peer name there netns $viewer
ip address add 10.0.0.1/30 dev here
ip link set here up
nsenter --net --target $viewer sh -ec 'ip link set lo up; ip address add 10.0.0.2/30 dev there; ip link set there up'

"$signalbox" certificates --dir "$directory/tls" --host 10.0.0.1
"$signalbox" local up --dir "$directory/cluster" --servers 2 --set http.host=0.0.0.0 \
  --set "http.tls-dir=$directory/tls/server" --set console.users=ops:w4PIv8/Wzcq4qj4/MfEQ8pvUSS4=
port=$(grep -oPm1 'https://[^ ]*:\K\d+' "$directory/cluster/server-1.log")
key_hash=$(openssl x509 -in "$directory/tls/server/tls.crt" -pubkey -noout |
  openssl pkey -pubin -outform der | openssl sha256 -binary | base64)
nsenter --net --target $viewer node "$(dirname "$0")/remote-console.js" "https://10.0.0.1:$port/" \
  "$key_hash" "$(grep -oPm1 '^\d+' "$directory/cluster/run/server-2.pid")"

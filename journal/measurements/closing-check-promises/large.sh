#!/usr/bin/env bash
# large.sh DIR SEED [--tls]: pipelines of large values, while nodes are paused, killed and wiped.
here=$(dirname "$(readlink -f "$0")") dir=$1
sb=${SIGNALBOX:-$here/../../../bin/signalbox}
node_of() { echo "$(date +%T) $*"; $sb local "$@" --dir "$dir" >/dev/null; }
node_of up --stores 3 --servers 2 ${3:-} || exit
[[ -z ${3:-} ]] || export TLS_DIR=$dir/tls/client-local
timeout 200 /usr/bin/python3 "$here/wire.py" large "$(<"$dir/connect")" "$dir/stop" "$2" & client=$!
sleep 10
for node in store-1 server-1 store-2; do node_of pause $node; sleep 2; node_of resume $node; sleep 2; done
node_of kill server-2; node_of start server-2
node_of kill store-3; node_of wipe store-3; node_of start store-3; sleep 5
touch "$dir/stop"; wait $client; echo "large exited with $?"
$sb local status --dir "$dir" | grep stopped
node_of down; rm -rf "$dir"/store-?/

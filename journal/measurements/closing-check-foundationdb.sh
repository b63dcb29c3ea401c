#!/usr/bin/env bash
# closing-check-foundationdb.sh SIGNALBOX RATE: the main job, small, on three FoundationDB processes.
# Run it in a network namespace of its own, with FoundationDB on the PATH.
sb=$1 dir=$(mktemp -d) pids=()
echo 'local:signalbox@127.0.0.1:4501,127.0.0.1:4502,127.0.0.1:4503' >"$dir/fdb.cluster"
for i in 1 2 3; do
  mkdir "$dir/$i"
  fdbserver --cluster-file "$dir/fdb.cluster" --public-address "127.0.0.1:450$i" --datadir "$dir/$i/data" --logdir "$dir/$i" \
    --locality-zoneid "$i" --locality-machineid "$i" --cache-memory 512MiB >/dev/null 2>&1 &
  pids+=($!)
done
fdbcli -C "$dir/fdb.cluster" --timeout 60 --exec 'configure new double ssd'
"$sb" local up --dir "$dir/cluster" --foundationdb "$dir/fdb.cluster" --servers 4 >/dev/null
timeout 100 "$sb" bench fleet --connect "$(<"$dir/cluster/connect")" --rate "$2" --seconds 20 --sessions 3000 --nodes 100000 --timeout-ms 40000
"$sb" local down --dir "$dir/cluster"
kill -KILL "${pids[@]}"
rm -rf "$dir"

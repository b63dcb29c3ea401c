#!/usr/bin/env bash
# run.sh DIR SEED [chaos|cases]-[three|five|fdb]...: the closing check's runs, each once. By default all six.
# It needs bin/install-test-clients, and for fdb FoundationDB on the PATH. SHRINK=10 divides the sizes.
# RATE sets the main job's writes a second, and RACK_OPTIONS go to the rack's benchmark.
set -u
here=$(dirname "$(readlink -f "$0")") top=$1 seed=$2 shrink=${SHRINK:-1} seconds=${CHAOS_SECONDS:-270}
root=${CHECKOUT:-$here/../../..} python=/usr/bin/python3
sb=$root/bin/signalbox
export NODE_PATH=${NODE_PATH:-$root/testing/system/target/node/node_modules}
shift 2
(($#)) || set -- {chaos,cases}-{three,five,fdb}
mkdir -p "$top"
GO111MODULE=off GOPATH=/usr/share/gocode GOCACHE=$top/go CGO_ENABLED=0 env -u GOROOT /usr/bin/go build -o "$top/stock" "$here/stock.go" || exit
curator=$(ls ~/.m2/repository/org/apache/curator/*/5.9.0/*.jar ~/.m2/repository/org/apache/zookeeper/*/3.9.6/*[0-9].jar \
  "$(ls ~/.m2/repository/org/slf4j/slf4j-api/2*/*[0-9].jar | tail -1)" | tr '\n' :)$(ls -dt "$root"/dist/build-*/ | head -1)'*'

note() { echo "$(date +%T) $run: $* (load $(cut -d' ' -f1 /proc/loadavg), stolen ticks $(awk '/^cpu / { print $9 }' /proc/stat))"; }
node_of() { $sb local "$@" --dir "$dir/cluster"; }
pid_of() { awk -v name="$1" '$1 == name { print $3 }' <<<"$(node_of status)"; }

start_stock_clients() {
  timeout 60 $python "$here/stock.py" first "$connect" 2>>"$dir/stock.err"
  stock=()
  $python "$here/stock.py" run "$connect" "$dir/stop" >"$dir/kazoo.record" 2>>"$dir/stock.err" & stock+=($!)
  "$top/stock" "$connect" "$dir/stop" >"$dir/go.record" 2>>"$dir/stock.err" & stock+=($!)
  node --no-deprecation "$here/stock.js" "$connect" "$dir/stop" >"$dir/node.record" 2>>"$dir/stock.err" & stock+=($!)
  java -Xmx256m -cp "$curator" "$here/Stock.java" "$connect" "$dir/stop" >"$dir/curator.record" 2>>"$dir/stock.err" & stock+=($!)
  timeout 900 $python "$here/wire.py" pages "$connect" "$dir/stop" "$seed" >"$dir/pages.log" 2>&1 & pages=$!
}

end_stock_clients() {
  touch "$dir/stop"
  for pid in "${stock[@]}" $pages; do timeout 60 tail --pid "$pid" -s 0.2 -f /dev/null || { note "client $pid has not ended"; kill "$pid"; }; done
  timeout 60 $python "$here/stock.py" last "$connect" >"$dir/last.record" 2>>"$dir/stock.err" || note 'no last read'
  $python "$here/stock.py" check "$dir"/*.record >"$dir/stock.log" 2>&1; note "stock clients exited with $?"
  wait $pages; note "pages exited with $?"
}

# Every fault, beside the main job and the stock clients.
chaos() {
  local shape recorder began
  # Few enough kinds that each has its turn.
  local faults=${FAULTS:---faults=$(echo {kill,pause,cut,drain}-{server,store} stall-server kill-all-{servers,stores} {empty,old}-disk restart-second-store | tr ' ' ,)}
  case $1 in
    three) shape="--stores 3 $faults" ;;
    five) shape="--stores 5 --set store.voters=5 $faults" ;;
    fdb) shape='--stores 3 --foundationdb --all-faults' ;;
  esac
  $sb chaos --dir "$dir" $shape --seed "$seed" --seconds "$seconds" --backups --keeper-clients \
    --undisturbed="${UNDISTURBED:-true}" ${CHAOS_OPTIONS:-} \
    --fleet="--seed $seed --rate $((rate / shrink)) --sessions $((3000 / shrink)) --nodes $((100000 / shrink)) --timeout-ms 40000" >"$dir/chaos.log" 2>&1 &
  recorder=$!
  until grep -qs ' in flight ' "$dir/fleet.log" || ! kill -0 $recorder; do sleep 0.5; done
  began=$SECONDS connect=$(cat "$(find "$dir" -name connect)")
  start_stock_clients
  # They must be done before the run takes its cluster down.
  sleep $((began + seconds - 25 - SECONDS))
  end_stock_clients
  wait $recorder; note "chaos exited with $?"
}

start_fdb() {
  fdbserver --cluster-file "$dir/fdb.cluster" --public-address "127.0.0.1:450$1" --datadir "$dir/fdb-$1/data" --logdir "$dir/fdb-$1" \
    --locality-zoneid "$1" --locality-machineid "$1" --cache-memory 512MiB >>"$dir/fdb.log" 2>&1 &
  fdb[$1]=$!
}

# fault kill|pause|cut|wipe NODE SECONDS. FoundationDB's processes are only killed or paused.
fault() {
  touch "$dir/fault"; sleep 1
  note "fault: $*"
  case $1-$2-${fdb[1]:+fdb} in
    pause-store-?-fdb | cut-store-?-fdb) kill -STOP "${fdb[${2#*-}]}"; sleep "$3"; kill -CONT "${fdb[${2#*-}]}" ;;
    *-store-?-fdb) kill -KILL "${fdb[${2#*-}]}"; sleep "$3"; start_fdb "${2#*-}" ;;
    pause-*) node_of pause "$2"; sleep "$3"; node_of resume "$2" ;;
    cut-*) node_of cut "$2"; sleep "$3"; node_of heal "$2" ;;
    kill-*) node_of kill "$2"; sleep "$3"; node_of start "$2" ;;
    wipe-*) node_of kill "$2"; node_of wipe "$2"; sleep "$3"; node_of start "$2" ;;
  esac >>"$dir/faults.log" 2>&1
  rm "$dir/fault"
}

leader() {
  [[ ${fdb[1]:-} ]] && echo store-1 && return
  $sb status --dir "$dir/cluster" | awk 'NR == FNR { name[$4] = $1; next }
    /leader/ { for (i = 1; i <= NF; i++) if ($i in name) found = name[$i] } END { print found }' <(node_of status) -
}

# bench NAME WORKLOAD OPTIONS...
bench() {
  name=$1; shift
  note "$name begins"
  timeout 300 $sb bench "$@" --connect "$connect" --strict --keep --seed "$seed" >"$dir/$name.log" 2>&1 &
  bench=$!
}
await_line() { until grep -qsE "$1" "$dir/$name.log" || ! kill -0 $bench 2>/dev/null; do sleep 0.2; done; }
await_bench() { wait $bench; note "$name exited with $?"; }

# The brief's three cases. Server 4 has no clients: it only cleans up, and is paused in the midst of that.
cases() {
  local shape recorder edge cleaner
  fdb=()
  case $1 in
    three) shape='--stores 3' ;;
    five) shape='--stores 5 --voters 5' ;;
    fdb)
      shape="--foundationdb $dir/fdb.cluster"
      echo 'local:signalbox@127.0.0.1:4501,127.0.0.1:4502,127.0.0.1:4503' >"$dir/fdb.cluster"
      for i in 1 2 3; do mkdir -p "$dir/fdb-$i"; start_fdb $i; done
      fdbcli -C "$dir/fdb.cluster" --timeout 60 --exec 'configure new double ssd' >>"$dir/fdb.log" ;;
  esac
  node_of up $shape --servers 4 >"$dir/up.log" 2>&1 || { note 'the cluster did not start'; return; }
  connect=$(cut -d, -f1-3 "$dir/cluster/connect")
  $sb chaos --connect "$connect" --dir "$dir/record" --seed "$seed" --seconds 1500 --stop-file "$dir/stop" --fault-file "$dir/fault" \
    --keeper-clients --clients 30 --rate 200 --undisturbed="${UNDISTURBED:-true}" >"$dir/chaos.log" 2>&1 &
  recorder=$!
  start_stock_clients

  timeout 400 $python "$here/wire.py" edge "$connect" "$dir/stop-edge" "$seed" >"$dir/edge.log" 2>&1 & edge=$!
  bench rack rack-loss --sessions $((3000 / shrink)) --watchers $((3000 / shrink)) ${RACK_OPTIONS:-}
  await_line 'waiting for the timeout'
  $python "$here/cleaner.py" "$(pid_of server-4)" "$(cut -d, -f4 "$dir/cluster/connect")" "$dir/stop-edge" >"$dir/cleaner.log" 2>&1 & cleaner=$!
  await_bench
  touch "$dir/stop-edge"
  wait $cleaner; wait $edge; note "edge exited with $?"

  bench herd herd --sessions $((20000 / shrink)) --aba --watch both --move 0.1 --rounds 30
  await_line 'round 2'
  fault kill server-1 2; fault pause "$(leader)" 3; fault cut server-2 5
  await_bench

  bench storm storm --sessions $((5000 / shrink)) --seconds 60
  await_line ' in flight '
  fault kill "$(leader)" 2; fault pause server-3 3; fault cut "$(leader)" 3; fault kill server-2 1; fault wipe store-2 1
  await_bench

  end_stock_clients
  wait $recorder; note "chaos exited with $?"
  node_of status | grep stopped
  node_of down >/dev/null
  ((${#fdb[@]} == 0)) || kill -KILL "${fdb[@]}"
}

for run; do
  dir=$top/$run rate=10000 seed=$((seed + 1))
  [[ $run != *-fdb ]] || rate=2000
  rate=${RATE:-$rate}
  mkdir "$dir" || exit
  note "begins, with seed $seed"
  "${run%-*}" "${run#*-}"
  find "$dir" -type d -regex '.*/\(store\|fdb\|fdbserver\)-[0-9]+\(.old\)?' -prune -exec rm -rf {} +
done

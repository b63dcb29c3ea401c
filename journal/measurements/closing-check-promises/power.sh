#!/usr/bin/env bash
# power.sh DIR STORES SECONDS SEED: kills all store nodes, again and again, and tears their unsynced
# sectors. Small heaps make checkpoints frequent, so that most files are being used again.
set -u
here=$(dirname "$(readlink -f "$0")") dir=$1 stores=$2 seconds=$3 seed=$4
sb=${SIGNALBOX:-$here/../../../bin/signalbox} cluster=$1/cluster RANDOM=$4
mkdir -p "$dir" && gcc -O2 -shared -fPIC -o "$dir/unsynced.so" "$here/unsynced.c" || exit
export UNSYNCED_ROOT=$cluster/store- UNSYNCED_UNDO=$(mktemp -d -p /dev/shm)
trap '$sb local down --dir $cluster; rm -rf $UNSYNCED_UNDO $cluster/store-?/' EXIT
LD_PRELOAD=$dir/unsynced.so $sb local up --dir "$cluster" --stores "$stores" --servers 2 --set store.memory=768m || exit
connect=$(<"$cluster/connect")
$sb chaos --connect "$connect" --dir "$dir/record" --seconds $((seconds + 300)) --stop-file "$dir/stop" --seed "$seed" \
  --keeper-clients --undisturbed=false --longest-freeze-seconds 30 --clients 20 --rate 200 >"$dir/chaos.log" 2>&1 &
recorder=$!
/usr/bin/python3 "$here/wire.py" blobs "$connect" "$dir/stop" "$seed" >"$dir/blobs.log" 2>&1 &
blobs=$!
for ((end = SECONDS + seconds; SECONDS < end; )); do
  sleep $((RANDOM % 4 ? 8 + RANDOM % 12 : 0)).$((RANDOM % 10))
  pids=$($sb local status --dir "$cluster" | awk '$1 ~ /^store-/ { print $3 }')
  [[ $pids == *-* ]] && echo 'WRONG: a store node stopped by itself'
  # Half the time, it waits for a checkpoint to be under way.
  for ((tries = RANDOM % 2 * 1000; tries > 0; tries--)); do
    [[ -f $UNSYNCED_UNDO/$(stat -c %i "$cluster/store-1/checkpoint.draft" 2>/dev/null) ]] && break
    sleep 0.005
  done
  kill -KILL $pids
  sleep 0.7
  echo "$(date +%T) power lost"
  python3 "$here/tear.py" "$UNSYNCED_UNDO" $RANDOM "$cluster"/store-?/
  rm -f "$UNSYNCED_UNDO"/*
  # A reboot loses the crash marks, and a crash of the process alone does not.
  ((RANDOM % 2)) && echo 'marks lost' && grep -lZ -- "$cluster/store-" /dev/shm/signalbox-$UID/* | xargs -0r rm
  starting=()
  for ((i = 1; i <= stores; i++)); do
    LD_PRELOAD=$dir/unsynced.so $sb local start "store-$i" --dir "$cluster" >/dev/null &
    starting+=($!)
  done
  for pid in "${starting[@]}"; do wait "$pid" || echo 'WRONG: a store node did not start'; done
done
touch "$dir/stop"
wait $recorder; echo "chaos exited with $?"
wait $blobs; echo "blobs exited with $?"

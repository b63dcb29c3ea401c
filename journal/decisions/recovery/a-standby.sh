#!/usr/bin/env bash
# Measures a standby under the main job, 80 ms from its primary: a-standby.sh NEW_DIR MODE [OPTIONS OF bench fleet]
#   off       no standby, for the primary's CPU without one
#   on        the lag once a second, each process's CPU, and then the time of a promotion
#   backlog   the same, but the standby is paused until the load ends, and then shows how fast it can go
set -euo pipefail
dir=$1 mode=$2 && shift 2
: "${PORT:=12100}" "${STORES:=3}" "${SERVERS:=4}" "${SECONDS_MEASURED:=30}"
signalbox=$(dirname "$(readlink -f "$0")")/../../../bin/signalbox
mkdir "$dir"
end() {
  jobs -p | xargs -r kill -9 || true
  for cluster in primary second; do "$signalbox" local down --dir "$dir/$cluster"; done
  rm -rf "$dir"/{primary,second}/store-*/
}
trap end EXIT
"$signalbox" local up --dir "$dir/primary" --port "$PORT" --stores "$STORES" --servers "$SERVERS" >"$dir/primary.up"
"$signalbox" local up --dir "$dir/second" --port $((PORT + 100)) >"$dir/second.up"
"$signalbox" local slow-link --dir "$dir/second" primary --millis 80
gauge() { # CLUSTER NAME
  curl -s "$(grep -m1 '^server-1' "$dir/$1.up" | grep -oE '127.0.0.1:[0-9]+' | tail -1)/metrics" |
    awk -v name="$2" '$1 == name { print $2 }'
}
processes=$(for cluster in primary second; do awk -v c=$cluster '/^(store|server)-/ { print c "/" $1, $3 }' "$dir/$cluster.up"; done)
if [[ $mode != off ]]; then
  "$signalbox" standby --dir "$dir/second" --primary "$dir/primary" >"$dir/standby.log" 2>&1 &
  standby=$!
  processes+=$'\n'"standby $standby"
fi
while sleep 1; do
  now=$(date +%s%3N)
  while read -r name pid; do echo "$now $name $(awk '{ print ($14 + $15) / 100 }' "/proc/$pid/stat")"; done <<<"$processes"
  for cluster in primary second; do echo "$now lag/$cluster $(gauge $cluster signalbox_standby_lag_seconds)"; done
  echo "$now backlog $(gauge primary signalbox_standby_backlog_bytes)"
done >"$dir/samples" &
sampler=$!
"$signalbox" bench fleet --connect "$(<"$dir/primary/connect")" --keep --seconds "$SECONDS_MEASURED" \
  --node "$(awk '$1 == "primary/store-1" { print $2 }' <<<"$processes")=store-1" \
  --output "$dir/run.json" "$@" >"$dir/fleet.log" 2>&1 &
fleet=$!
if [[ $mode == backlog ]]; then
  until grep -qsi 'warm' "$dir/fleet.log"; do sleep 1; done
  sleep 30 && kill -STOP "$standby"
fi
wait $fleet || echo "bench fleet failed: see $dir/fleet.log"
if [[ $mode == backlog ]]; then
  kill -CONT "$standby"
  time until (($(gauge second signalbox_standby_lag_seconds | cut -d. -f1) < 1)); do sleep 0.1; done
fi
kill $sampler
python3 - "$dir" <<'END'
import collections, json, sys
stage = json.load(open(sys.argv[1] + "/run.json"))["stages"][-1]["measured"]
series = collections.defaultdict(list)
for words in map(str.split, open(sys.argv[1] + "/samples")):
    if len(words) == 3 and stage["fromMillis"] <= int(words[0]) <= stage["toMillis"]:
        series[words[1]].append((int(words[0]) / 1e3, float(words[2])))
for name, points in series.items():
    values = sorted(value for _, value in points)
    if name.startswith(("lag", "backlog")):
        print(f"{name}: median {values[len(values) // 2]:.2f}, most {values[-1]:.2f}")
    else:
        print(f"{name}: {(values[-1] - values[0]) / (points[-1][0] - points[0][0]):.2f} cores")
END
if [[ $mode != off ]]; then time "$signalbox" promote --dir "$dir/second"; fi

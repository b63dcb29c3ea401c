#!/usr/bin/env bash
# One machine's part in a run on many. It lies in a release's bin/, beside the two Python scripts.
#   ME, STORES, SERVERS and LOADS are host names with commas between; STATE and LOGS are folders.
#   four-times-the-machines.sh voter|data|server [OPTION...]    starts that node
#   four-times-the-machines.sh load NAME [OPTION...]            runs the main job, 5,000 sessions a server
#   four-times-the-machines.sh watch                            starts the bare exchange and the sampler
set -euo pipefail
here=$(dirname "$(readlink -f "$0")") role=$1
shift
common=(--set "store.nodes=${STORES//,/:2281,}:2281" --set cluster.allow-plaintext=true)
store=(store "${common[@]}" --address "$ME:2281" --dir "$STATE/store" --set store.http-port=7001)
start() { "$here/signalbox" "$@" >>"$LOGS/node.log" 2>&1 & echo $! >"$LOGS/pid"; }
case $role in
  voter) start "${store[@]}" --set store.holds-data=false --set store.front-loops=2 "$@" ;;
  data) start "${store[@]}" "$@" ;;
  server)
    start server "${common[@]}" --set "server.host=${BIND:-0.0.0.0}" --set "server.advertised-host=$ME" \
      --set server.peer-port=2182 --set server.http-port=7000 --set server.loops=2 "$@"
    ;;
  load)
    name=$1 servers=$(tr , '\n' <<<"$SERVERS" | wc -l) first=${LOADS%%,*} side=--join
    [[ $ME != "$first" ]] || side=--listen
    "$here/signalbox" bench fleet --connect "${SERVERS//,/:2181,}:2181" --machines "$(tr , '\n' <<<"$LOADS" | wc -l)" \
      $side "$first:7100" --fan-out 2 --threads 2 --strict --keep --sessions $((servers * 5000)) --nodes $((servers * 250000)) \
      --output "$LOGS/$name.json" "${@:2}" >"$LOGS/$name.log" 2>&1 &
    echo $! >"$LOGS/pid"
    ;;
  watch)
    python3 "$here/four-times-the-machines.py" "$LOGS/pid" >>"$LOGS/samples" 2>&1 &
    if [[ ,$LOADS, == *,$ME,* ]]; then
      python3 "$here/the-redesign-on-separate-machines.py" - "$SERVERS" "$STORES" "$ME" >>"$LOGS/bare" 2>/dev/null &
    else
      python3 "$here/the-redesign-on-separate-machines.py" "$STATE" &>/dev/null &
    fi
    ;;
esac

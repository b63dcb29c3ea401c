#!/usr/bin/env bash
# One machine's part in a run on many. RELEASE is an unpacked tarball, and STATE and LOGS are folders.
# ME is this host's name. STORES, SERVERS and LOADS are host names with commas between.
#   store|server [OPTION...]       starts that node
#   load NAME WORKLOAD [OPTION...] runs a workload, whose results the first of LOADS keeps
#   watch                          starts the sampler
set -euo pipefail
self=$(readlink -f "$0") role=$1
shift
common=(--set "store.nodes=${STORES//,/:2281,}:2281" --set cluster.allow-plaintext=true)
start() { "$RELEASE/bin/signalbox" "${@:2}" >>"$LOGS/$1.log" 2>&1 & echo $! >"$LOGS/pid"; }
case $role in
  store) start node store "${common[@]}" --address "$ME:2281" --dir "$STATE/store" --set store.http-port=7001 "$@" ;;
  server)
    start node server "${common[@]}" --set "server.host=${BIND:-0.0.0.0}" --set "server.advertised-host=$ME" \
      --set server.peer-port=2182 --set server.http-port=7000 --set server.loops=2 "$@"
    ;;
  load)
    first=${LOADS%%,*} side=--join
    [[ $ME != "$first" ]] || side=--listen
    start "$1" bench "$2" --connect "${SERVERS//,/:2181,}:2181" --machines "$(tr , '\n' <<<"$LOADS" | wc -l)" \
      $side "$first:7100" --fan-out 2 --threads 2 --strict --keep --output "$LOGS/$1.json" "${@:3}"
    ;;
  watch) python3 "${self%.sh}.py" sample "$LOGS/pid" >>"$LOGS/samples" 2>"$LOGS/sampler.log" & ;;
esac

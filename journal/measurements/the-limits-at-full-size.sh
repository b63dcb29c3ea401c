#!/usr/bin/env bash
# side.sh ROLE T ORIGIN: what runs beside the fleet, at fixed seconds after the Unix time ORIGIN, when its ramp began.
# CROWD is the testers' load, and WITNESS the class path of their stock clients. The rest is as in the main job's script.
role=$1 T=$2 origin=$3 connect=${SERVERS//,/:2181,}:2181
at() { while (($(date +%s) < origin + $1)); do sleep .2; done; }
crowd() { "$CROWD" -origin "$origin" >"$LOGS/$1.log" 2>&1; }
rack() { # NAME SECOND
  echo "tree k n=1000 servers=$connect"
  echo "open $1 n=3000 t=$T ephemerals=20 dirs=1000 servers=$connect"
  echo "clock c servers=$connect"
  at "$2"
  echo "die $1"
  for after in 8 30; do at $(($2 + T + after)); echo "census $1 dirs=1000 servers=$connect"; done
  at 440
}
case $role in
  racks) rack calm 95 | crowd calm & rack busy 200 | crowd busy ;;
  listeners) (at 20; echo "open $ME n=1667 t=$T listen=/e servers=$connect"; at 440) | crowd listeners ;;
  stock)
    for t in 10 18; do
      at 440 | "$RELEASE/jre/bin/java" -Xmx1g -cp "$WITNESS" Witness "$connect" 300 $t 1000 "$origin" "java$t" >"$LOGS/java$t.log" 2>&1 &
    done
    ;;
  kill) at "$4"; kill -9 "$(cat "$LOGS/pid")" ;;
esac

#!/usr/bin/env bash
# Rolls the servers from FROM to TO under load, with one of three killed first. With SERVER_CORES the
# servers have only those cores, and share them with HOGS busy loops from the start of the roll.
source "${0%-roll.sh}-lib.sh"
begin
configure 1
up "$FROM" 1 3
for i in 1 2 3; do within 120 is_ready server 127.0.1.$i; done
spawn fleet "$NEW/bin/signalbox" bench fleet --strict --connect 127.0.1.1:2181,127.0.1.2:2181,127.0.1.3:2181 \
  --sessions 2000 --nodes 20000 --rate 1500 --seconds "${SECONDS_OF_LOAD:-110}" --output "$WORK/fleet.json"
sleep 35
stop server-127.0.1.3 KILL
for i in $(seq "${HOGS:-0}"); do spawn "hog-$i" taskset -c "$SERVER_CORES" sh -c 'while :; do :; done'; done
# Each second, how long each server's threads have run, and waited for a core.
(while is_running fleet; do
  for i in 1 2; do is_running server-127.0.1.$i && cat "/proc/$(<"$WORK/server-127.0.1.$i.pid")"/task/*/{comm,schedstat} 2>/dev/null |
    awk -v at="$(date +%T) server $i" '/^[0-9]+ [0-9]+ [0-9]+$/ { ran[++n] = $1; waited[n] = $2; next } { name[++m] = $0 }
      END { if (m == n) for (i = 1; i <= n; i++) if (ran[i] > 2e8) printf "%s %s ran %.1f waited %.1f\n", at, name[i], ran[i] / 1e9, waited[i] / 1e9 }'
  done
  sleep 1
done >"$WORK/threads.txt") &
roll "$TO" 1 ${ROLL_OPTIONS:-} | while read -r line; do say "$line"; done || bad "the roll"
is_running fleet || bad "the load ended before the roll"
within 400 has_ended fleet && rm "$WORK/fleet.pid"
tail -n 40 "$WORK/fleet.log"
must grep -q '"wrongAnswers":0,' "$WORK/fleet.log"

#!/usr/bin/env bash
# Upgrades OLD to NEW under three checked loads, rolls back, upgrades again and confirms.
# Cluster 1 is the primary, 2 its standby, and 3 takes the restores.
source "${0%-live.sh}-lib.sh"
begin
tls=$WORK/tls servers=127.0.1.1:2181,127.0.1.2:2181,127.0.1.3:2181
must "$OLD/bin/signalbox" certificates --dir "$tls" --host 127.0.1.1,127.0.1.2,127.0.1.3,127.0.2.1,127.0.3.1 --client app >/dev/null
# Only the recorded clients of 'chaos' speak plain text.
secure=("cluster.tls-dir=$tls/cluster" "server.tls-dir=$tls/server" server.allow-plaintext=true)
configure 1 "${secure[@]}"
configure 2 "${secure[@]}" cluster.await-import=true
configure 3 "${secure[@]}" cluster.await-import=true
CLIENT_OPTS="-Dzookeeper.client.secure=true -Dzookeeper.clientCnxnSocket=org.apache.zookeeper.ClientCnxnSocketNetty
  -Dzookeeper.ssl.trustStore.location=$tls/client-app/ca.crt -Dzookeeper.ssl.trustStore.type=PEM
  -Dzookeeper.ssl.keyStore.location=$tls/client-app/keystore.pem"

followers() {
  spawn archiver "$1/bin/signalbox" archive --config "$WORK/1.properties" --keep 7d "$WORK/archive"
  spawn standby "$1/bin/signalbox" standby --config "$WORK/2.properties" --primary "$WORK/1.properties"
}
# Step 2 of the guide, as it is written.
by_hand() {
  for i in 1 2 3; do
    restart "$1" store 127.0.1.$i && restart "$1" server 127.0.1.$i
    within 120 is_ready store 127.0.1.$i && within 120 is_ready server 127.0.1.$i
  done
}
switch_to() {
  say "== $2 to $1"
  touch "$WORK/fault" && sleep 1
  if [[ $2 == roll ]]; then must roll "$1" 1; else by_hand "$1"; fi
  rm "$WORK/fault"
  must roll "$1" 2 --allow-outage
  stop archiver && stop standby && followers "$1"
  must on "$1" 1 upgrade
  sleep 5
}

up "$OLD" 1 3 && up "$OLD" 2 1
for i in 1 2 3; do within 120 is_ready server 127.0.1.$i; done
attend $servers
tell fill /old 4000
followers "$OLD"
within 120 grep -q 'Copied and verified' "$WORK/standby.log"
tell use
spawn fleet "$NEW/bin/signalbox" bench fleet --strict --tls "$tls/client-app" --connect $servers --sessions 1000 --nodes 20000 \
  --rate "${RATE:-1500}" --seconds "${SECONDS_OF_LOAD:-420}" --output "$WORK/fleet.json"
spawn chaos "$NEW/bin/signalbox" chaos --connect $servers --dir "$WORK/chaos" --seconds 1500 --rate 100 --clients 30 \
  --session-seconds 12 --undisturbed=false --fault-file "$WORK/fault" --stop-file "$WORK/enough"
sleep 25

say "== Prepare"
must on "$OLD" 1 backup "$WORK/before.bak"
must on "$OLD" 1 status
must on "$OLD" 1 upgrade
must on "$NEW" 1 config >/dev/null
switch_to "$NEW" roll
switch_to "$OLD" hand
switch_to "$NEW" hand
say "== Confirm"
must on "$NEW" 1 upgrade --confirm
sleep 15
must on "$NEW" 2 upgrade --confirm
must on "$NEW" 1 backup "$WORK/after.bak"
tell fill /new 1000
say "== A store node and the archiver are killed in the new format"
touch "$WORK/fault" && sleep 1
stop store-127.0.1.1 KILL && start "$NEW" store 127.0.1.1
stop archiver KILL && stop standby && followers "$NEW"
within 120 is_ready store 127.0.1.1
rm "$WORK/fault" && sleep 10
is_running fleet && is_running chaos || bad "a load ended too early"
touch "$WORK/enough"
within 600 has_ended chaos && within 600 has_ended fleet && rm "$WORK"/{chaos,fleet}.pid
tail -n 55 "$WORK"/{chaos,fleet}.log
must grep -q '^Every promise held' "$WORK/chaos.log"
must grep -q '"wrongAnswers":0,' "$WORK/fleet.log"
tell rest && tell alive
must on "$NEW" 1 status

say "== The archive and the standby"
# The other loads' abandoned sessions and containers go first.
sleep 30
tell walk "$WORK/primary.walk"
moment=@$(date +%s) && sleep 3
must "$NEW/bin/signalbox" history --archive "$WORK/archive" /use/user-0000000001 --to "$moment" >"$WORK/history.txt"
say "the archive has $(grep -c setData "$WORK/history.txt") sets of a znode with $(grep -P '^/use/user-0000000001\t' "$WORK/primary.walk" | grep -oP '\tversion=\d+')"
must on "$NEW" 2 promote
tell move 127.0.2.1:2181
tell alive
tell walk "$WORK/promoted.walk"
same primary promoted cversion
tell use && sleep 5 && tell rest && tell probe /old
for file in "$WORK"/*.pid; do name=$(basename "$file" .pid) && { is_running "$name" || { say "$name has ended" && rm "$file"; }; }; done
stop_all
up "$NEW" 3 1
must on "$NEW" 3 restore --archive "$WORK/archive" --at "$moment"
once 127.0.3.1:2181 walk "$WORK/restored.walk"
same primary restored ephemerals cversion
once 127.0.3.1:2181 probe /old
say "Errors in the logs: $(cat "$WORK"/*.log | grep -c ' ERROR ')"

#!/usr/bin/env bash
# Each release in RELEASES/old-VERSION writes disks, a backup and an archive, and NEW opens them.
source "${0%-formats.sh}-lib.sh"
base=$WORK
has_checkpoints() { (( $(find "$WORK"/disk-127.0.1.1 -type f | grep -cvE '\.log|/(born|committed|identity|lock)$') > 20 )); }
restored() {
  configure 3 cluster.await-import=true
  up "${INTO:-$NEW}" 3 1
  must on "$NEW" 3 restore "${@:3}"
  once 127.0.3.1:2181 walk "$WORK/$2.walk"
  # 0.1 kept no counts for quotas.
  [[ $version != 0.1 ]] || sed -i '/zookeeper_stats/s/data=.*	acl=/acl=/' "$WORK"/{"$1","$2"}.walk
  same "$1" "$2" ephemerals cversion
  once 127.0.3.1:2181 probe /old
  stop_all && rm -r "$WORK"/disk-127.0.3.*
}
for version in ${VERSIONS:-0.1 0.2 0.3 0.4 0.5}; do
  export WORK=$base/$version
  begin && say "== $version"
  old=$RELEASES/old-$version archives=$([[ $version > 0.3 ]] && echo true || echo false)
  configure 1
  if [[ $version == 0.1 ]]; then
    must "$old/bin/signalbox" local up --dir "$WORK/local" --stores 3 --servers 1 --set "$(grep ^auth "$WORK/1.properties")" >/dev/null
    cp "$WORK/local/signalbox.properties" "$WORK/1.properties"
    attend 127.0.0.1:2181
  else
    up "$old" 1 1
    attend 127.0.1.1:2181
  fi
  # One subtree is in checkpoints and the archive's base, and the other only in logs.
  tell fill /first 4000
  for i in {1..8}; do [[ $version == 0.1 ]] || has_checkpoints || tell churn; done
  [[ $version == 0.1 ]] || within 60 has_checkpoints
  ! $archives || spawn archiver "$old/bin/signalbox" archive --config "$WORK/1.properties" "$WORK/archive"
  ! $archives || within 60 grep -q 'Wrote a base' "$WORK/archiver.log"
  tell fill /old 2000
  must on "$old" 1 backup "$WORK/old.bak"
  tell walk "$WORK/written.walk"
  moment=@$(date +%s) && sleep 3
  stop_all
  if [[ $version == 0.1 ]]; then
    must "$old/bin/signalbox" local down --dir "$WORK/local"
  else
    ls "$WORK/disk-127.0.1.1" | sed 's/[0-9]\+/N/g' | sort | uniq -c | xargs
    ! $archives || cp -a "$WORK/archive" "$WORK/old-archive"
    up "$NEW" 1 1
    tell alive
    tell walk "$WORK/opened.walk" && same written opened
    ! $archives || spawn archiver "$NEW/bin/signalbox" archive --config "$WORK/1.properties" "$WORK/archive"
    must on "$NEW" 1 upgrade --confirm
    tell walk "$WORK/confirmed.walk" && same written confirmed
    tell fill /new 2000
    tell walk "$WORK/grown.walk"
    later=@$(date +%s) && sleep 3
    stop_all && up "$NEW" 1 1
    tell alive
    tell walk "$WORK/restarted.walk" && same grown restarted
    if [[ $version == 0.5 ]]; then
      stop server-127.0.1.1 && must on "$NEW" 1 backup "$WORK/way-back.bak" && start "$NEW" server 127.0.1.1
    fi
    tell probe /old
    stop_all
  fi
  fd=${CLIENT[1]} && exec {fd}>&- && wait
  must "$NEW/bin/signalbox" backup verify "$WORK/old.bak"
  restored written from-backup "$WORK/old.bak"
  if $archives; then
    restored written from-archive --archive "$WORK/old-archive" --at "$moment"
    restored grown from-continued-archive --archive "$WORK/archive" --at "$later"
  fi
  # The guide's way back after a confirmation.
  [[ $version != 0.5 ]] || INTO=$old restored grown back-in-0.5 "$WORK/way-back.bak"
  say "Errors in the logs: $(cat "$WORK"/*.log | grep -c ' ERROR ')"
  rm -rf "$WORK"/{disk-*,local,*archive,*.bak}
done

# Sourced by the other scripts. It runs nodes as the systemd unit would, each from its own link to a release.
# WORK is a scratch folder, and NEW the unpacked tarball of 0.6. Run them where 127.0.0.0/8 has nothing else.
set -uo pipefail
here=$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")
prefix=$here/closing-check-upgrades
export SIGNALBOX_JAVA_OPTS=-Xmx1g
failures=0

say() { echo "$(date +%T) [load $(cut -d ' ' -f 1 /proc/loadavg)] $*"; }
bad() { failures=$((failures + 1)) && say "FAILED: $*"; }
must() { "$@" || bad "exit $?: $*"; }
within() {
  local end=$((SECONDS + $1))
  until "${@:2}" >/dev/null 2>&1; do
    ((SECONDS < end)) || { bad "waited $1 s for: ${*:2}"; return 1; }
    sleep 0.5
  done
}

# spawn NAME COMMAND...: in the background, with NAME.log and NAME.pid.
spawn() { (setsid "${@:2}" >>"$WORK/$1.log" 2>&1 </dev/null & echo $! >"$WORK/$1.pid"); }
is_running() { [[ -e $WORK/$1.pid ]] && grep -qs '^State:.[^Z]' "/proc/$(<"$WORK/$1.pid")/status"; }
has_ended() { ! is_running "$1"; }
stop() {
  is_running "$1" || bad "$1 had stopped by itself"
  kill "-${2:-TERM}" "$(<"$WORK/$1.pid")" 2>/dev/null
  within 60 has_ended "$1"
  rm -f "$WORK/$1.pid"
}
stop_all() {
  local file
  for file in "$WORK"/*.pid; do [[ ! -e $file ]] || stop "$(basename "$file" .pid)" KILL; done
}

# A cluster N has the machines 127.0.N.1 to 127.0.N.3, and the file N.properties.
configure() {
  local n=$1 && shift
  printf '%s\n' "cluster.name=cluster-$n" "store.nodes=127.0.$n.1:2281,127.0.$n.2:2281,127.0.$n.3:2281" \
    "auth.super-digest=super:$(printf super:secret | openssl sha1 -binary | base64)" \
    server.loops=1 store.shard-loops=2 server.peer-port=2182 server.http-port=7000 store.http-port=7001 "$@" \
    >"$WORK/$n.properties"
}
# start RELEASE ROLE HOST
start() {
  local n=${3#127.0.} own=(--set "server.host=$3") pin=${SERVER_CORES:+taskset -c $SERVER_CORES}
  [[ $2 == server ]] || own=(--set "store.address=$3:2281" --set "store.dir=$WORK/disk-$3") pin=
  spawn "$2-$3" $pin "$1/bin/signalbox" "$2" --config "$WORK/${n%.*}.properties" --set "http.host=$3" "${own[@]}"
}
restart() { stop "$2-$3" && start "$@"; }
is_ready() { curl -fs -m 2 "$2:$([[ $1 == server ]] && echo 7000 || echo 7001)/ready"; }
# up RELEASE N SERVERS: returns when the store is ready.
up() {
  local i
  for i in 1 2 3; do start "$1" store "127.0.$2.$i"; done
  for i in $(seq "$3"); do start "$1" server "127.0.$2.$i"; done
  for i in 1 2 3; do within 120 is_ready store "127.0.$2.$i"; done
}
# on RELEASE N COMMAND...
on() { "$1/bin/signalbox" "${@:3}" --config "$WORK/$2.properties"; }
roll() { (cd "$WORK" && on "$NEW" "$2" roll --notes "roll-$2.json" \
  --exec "bash -c '. $prefix-lib.sh; restart $1 \$NODE_ROLE \$NODE_HOST; exit \$failures'" "${@:3}"); }

# The official Java client, which the tarball has for 'chaos'.
client() { java -Xmx1g -XX:+UseSerialGC --enable-native-access=ALL-UNNAMED --sun-misc-unsafe-memory-access=allow \
  -Dlogback.configurationFile="$WORK/quiet.xml" ${CLIENT_OPTS:-} -cp "$NEW/lib/chaos/*" "$here/ClosingCheckUpgrades.java" "$@"; }
# attend SERVERS starts one whose sessions last, and tell ORDER has it do something. once SERVERS ORDER is a new one.
attend() { coproc CLIENT { client "$1" 2>>"$WORK/client.log"; }; }
judge() { [[ $1 == *' ok' ]] && say "$1" || bad "$1"; }
tell() {
  local answer=
  [[ ! ${CLIENT:-} ]] || { echo "$*" >&"${CLIENT[1]}" && read -r -t 600 answer <&"${CLIENT[0]}"; }
  judge "$answer"
}
once() { judge "$(echo "${*:2}" | client "$1" 2>>"$WORK/client.log")"; }

# same A B [FIELD...]: two walks differ in those fields at most. With 'ephemerals', B lacks those.
same() {
  python3 - "$WORK/$1.walk" "$WORK/$2.walk" "${@:3}" <<'PYTHON' || bad "$1 and $2 differ"
import collections, os, sys
a, b = ({f[0]: dict(x.split("=", 1) for x in f[1:]) for f in (l.rstrip("\n").split("\t") for l in open(p, encoding="utf-8", newline="\n"))} for p in sys.argv[1:3])
allowed = set(sys.argv[3:])
if "ephemerals" in allowed:
    for path in [p for p in a if a[p]["owner"] != "0"]:
        del a[path]
        parent = a[path.rsplit("/", 1)[0] or "/"]
        parent["children"] = str(int(parent["children"]) - 1)
fields, wrong = collections.Counter(), [f"only in one: {p}" for p in a.keys() ^ b.keys()]
for path in a.keys() & b.keys():
    for key in (k for k in a[path] if a[path][k] != b[path][k]):
        fields[key] += 1
        if key not in allowed:
            wrong.append(f"{path} {key}: {a[path][key]} against {b[path][key]}")
print(*map(os.path.basename, sys.argv[1:3]), f"{len(a)} and {len(b)} znodes, differing fields {dict(fields)}", *sorted(wrong)[:12], sep="\n  " if wrong else " ")
sys.exit(bool(wrong) or len(a) < 100)
PYTHON
}

begin() {
  rm -rf "$WORK" && mkdir -p "$WORK" || exit 1
  export HOME=$WORK
  echo '<configuration><root level="OFF"/></configuration>' >"$WORK/quiet.xml"
  trap 'stop_all; say "$failures failures"; exit $((failures > 0))' EXIT
  "$NEW/bin/signalbox" --version
}

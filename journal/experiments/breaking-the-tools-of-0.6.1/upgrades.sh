#!/usr/bin/env bash
# upgrades.sh live|formats: runs that script of 0.6's closing check, fitted to three cores and to an upgrade from 0.6.0.
# It takes their WORK, NEW, OLD, RELEASES and VERSIONS.
copy=$(mktemp -d) && trap 'rm -r "$copy"' EXIT
cp "$(dirname "$0")"/../../measurements/{closing-check-upgrades-*.sh,ClosingCheckUpgrades.java} "$copy"
sed -i 's/OPTS=-Xmx1g/OPTS="-Xmx1g -XX:TieredStopAtLevel=1"/; s/java -Xmx1g/java -XX:TieredStopAtLevel=1 -Xmx1g/' "$copy"/*-lib.sh
# The guide's step 2 now asks /may-stop first.
sed -i 's/--sessions 1000/--sessions 300/; s|^    restart "$1" store|    within 120 curl -fs 127.0.1.$i:7001/may-stop\n&|' "$copy"/*-live.sh
sed -i 's/$version == 0.5/$version > 0.4/; s/$version != 0.5/$version < 0.5/; s/back-in-0.5/back-in-old/' "$copy"/*-formats.sh
# A restored ephemeral stays for its timeout, so either walk may have some.
sed -i 's/^    for path in \[p for p in a if a\[p\]\(.*\)\]:/    for w, path in [(w, p) for w in (a, b) for p in w if w[p]\1]:/; s/del a\[path/del w[path/; s/parent = a\[/parent = w[/' "$copy"/*-lib.sh
bash "$copy/closing-check-upgrades-$1.sh"

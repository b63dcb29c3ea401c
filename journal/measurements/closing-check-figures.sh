#!/usr/bin/env bash
# closing-check-figures.sh STEP [OPTION]...: one run of the closing check, with a short summary.
# The options go to bin/measure. SMALL shrinks the main job for a rehearsal, and ROOT is the checkout that gives the load.
here=$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")
root=${ROOT:-$here/../..}
dir=$(mktemp -d "${TMPDIR:-/var/tmp}/figures.XXXXXX")
trap 'rm -rf "$dir"' EXIT
step=$1
shift

stolen() { awk '/^cpu / { print $9 }' /proc/stat; }

measure() {
  local began=$SECONDS before
  before=$(stolen)
  "$root/bin/measure" "$1" --dir "$dir" "${@:2}" >"$dir/output" 2>&1
  echo "$step: exit $? after $((SECONDS - began)) s, with $((($(stolen) - before) / 100)) core-seconds stolen"
}

# The summary's table, or else how the run ended.
table() {
  if [[ -s $dir/run-1.json ]]; then
    sed -n '/^offered/,$p' "$dir/summary"
  else
    tail -n 14 "$dir/output"
  fi | tr -s ' ' | cut -c1-140
}

# Rising rates, until under 90% of one is acknowledged.
rates() {
  echo "fleet --rate $1 --ramp-seconds 20 --warmup-seconds 2 --seconds 10 --keep $SMALL"
}

seconds() {
  jq -r '.stages[-1] | (.timeline | map(.latencies.write.p99Ms // 3600000)) as $all | ($all | sort) as $sorted |
    "write \(.latencies.write)", "counts \(.counts | with_entries(select(.key | test("refus|never|lost|cut|expir|conn"))))",
    "seconds \($all | length), within 25/50/100 ms \([25, 50, 100] | map(. as $ms | $all | map(select(. <= $ms)) | length))",
    "median second \($sorted[$all | length / 2 | floor]), worst \($sorted[-1])",
    "by minute, median/worst \([range(0; $all | length; 60) as $at | $all[$at:$at + 60] | sort |
      "\(.[length / 2 | floor] | round)/\(.[-1] | round)"] | join(" "))"' "$dir/run-1.json"
}

# For each start, the seconds until each store node that it started logged its first line, and that it serves.
returns() {
  python3 - "$dir/cluster" <<'END'
import datetime, glob, re, sys
marks = [line.split(None, 1) for line in open(sys.argv[1] + '/marks')]
for (_, fault), (began, step) in zip(marks, marks[1:]):
    if step.startswith('started') and 'server' not in fault:
        times = []
        for log in sorted(glob.glob(sys.argv[1] + '/store-*.log')):
            text = open(log).read()
            if re.search(r'listening on (\S+)', text)[1] in fault:
                lines = [(datetime.datetime.fromisoformat(stamp + '+00:00').timestamp() - float(began), said)
                         for stamp, said in re.findall(r'^(20\S+)Z (.*)', text, re.M)]
                firsts = [next((f'{at:.1f}' for at, said in lines if at > 0 and word in said), '-') for word in ('', 'node is serving')]
                times.append('/'.join(firsts))
        print(fault.split(':')[0] + ', first line/serves:', *times)
END
}

case $step in
  rates) measure signalbox --limit 280 "${@:2}" "$(rates "$1")" && table ;;
  hold)
    measure signalbox --rates "$1" --limit 800 --fleet "--seconds ${HOLD:-600} --ramp-seconds 40 $SMALL" "${@:2}"
    table && seconds
    ;;
  reads)
    measure signalbox --limit 200 "${@:2}" "$(rates "$1") --reads-per-write 100" && table
    ;;
  zookeeper)
    measure zookeeper --servers 5 --limit 280 "${@:2}" "$(rates "$1")" && table
    ;;
  few)
    measure "$1" --servers 3 --limit 150 "${@:2}" 'survey warm:32:15 few'
    tr -s ' ' <"$dir/summary"
    ;;
  others)
    measure "$@" --limit 90 'hot-keys --in-flight 1 --contenders 0 --warmup-seconds 10 --seconds 6 --keep' \
      'storm --plain 0 --warmup-seconds 6 --seconds 6 --keep' 'herd --warmup-rounds 2 --rounds 5 --keep' \
      'catch-up --warmup-rounds 2 --rounds 4 --keep' 'rack-loss --timeout-ms 8000 --keep'
    jq -r '"\(.workload) wrong \(.wrongAnswers) \(.examples[:1])", (.stages[] | to_entries |
      map(select(.key | test("PerSecond|P99|Median|lastGone|stolen|syncP50")) | select(.key | test("Lag") | not) |
        "\(.key) \(.value | if type == "number" then . * 100 | round / 100 else . end)") | join(" "))' "$dir"/run-?.json
    grep -E '^==.*exit [^0]|^measure' "$dir/summary" | cut -c1-140
    ;;
  faults)
    measure signalbox --limit 330 --from "$1" --fleet "--peak $2 --ramp-seconds 20 --seconds 8 $SMALL" "${@:3}" \
      'faults freeze-leader kill-leader kill-store kill-server'
    table && returns
    ;;
esac

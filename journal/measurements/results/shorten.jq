# Makes a run's --output small enough to keep: jq -cf shorten.jq run.json
# Every figure of every stage stays as it was. The addresses go. Of each second, and only in stages
# of a minute or more, there remain the writes acknowledged and their median and p99.
del(.settings.connect, .settings.listen, .settings.join, .settings.output)
| .stages[].timeline |=
    if length < 60 then []
    else map({
      seconds,
      counts: (.counts | {"writes acknowledged": (."writes acknowledged" // 0)}),
      latencies: (.latencies | with_entries(select(.key == "write") | .value |= {p50Ms, p99Ms}))
    })
    end

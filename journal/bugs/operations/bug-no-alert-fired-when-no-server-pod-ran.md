# No alert fired when no server pod ran

2027-01-10 · current

**How it showed.** A model, testing the chart beside a real Prometheus, mistyped the servers' `nodeSelector`. No client was served, and after two minutes no alert was even pending.

**Cause.** A pod without an address is no target, and both rules needed a server's series.

**Fix.** `SignalboxNoServerAnswers` also fires for a cluster that has store targets and no server that is up. The chart adds a rule of that name for a release with no target at all, unless it asks for no servers.

**Cost.** A store whose servers are scaled to zero sets off the alert.

**Tests.** `AbsentServersAlertTest` gives the rules to `promtool`. `ChartTest.anAlertKnowsThatItsPodsShouldRun` only renders the chart's own rule.

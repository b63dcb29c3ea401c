# Telegraf dropped all of mntr

2027-01-09 · current

**Found by** a model, trying the reports of ZooKeeper's users against 0.4.

**How it showed.** Telegraf's input for ZooKeeper fails at the first line that does not begin with `zk_`. Of our 74 lines, 57 did not. The model applied Telegraf's rule, and did not run Telegraf.

**Cause.** Our own counters went out under their names in `/metrics`.

**Fix.** In `mntr` they are `zk_signalbox_*`. Dropping them would have done too, but the benchmarks read them where there is no HTTP port.

**Cost.** A script that reads those keys from `mntr` must add the prefix. `/commands/monitor` strips it, and so is unchanged.

**Test.** `MonitoringTest.everyKeyOfMntrHasZooKeepersPrefix`.

# An incomplete import refused a zeroed log

2027-01-09 · current

A model, going through reports of ZooKeeper's users, zeroed the newest log as a power cut can. `import --incomplete` exited with 1, and gave no advice.

**Cause.** `LogFile` checked the header without looking at the option.

**Fix.** With the option it passes over the header, and takes any records that follow, since each has a checksum. Without it, the refusal names the option. The two other refusals of a damaged file, `currentEpoch` and `myid`, now say what to write there. It cost nothing.

**Test.** `LogFileTest`.

# A short `chaos` run harmed nothing

2027-01-05 · current

`StoreCrashTest` once failed on a busy machine because its run had no fault at all. The 30 s for faults were counted from before `chaos` asked `local status` which nodes there are, and that
took nearly all of them. They are now counted from after the answer (`ChaosRun`). No test can slow that command on purpose, but every subclass of `PromisesUnderFaults` fails if no node was harmed.

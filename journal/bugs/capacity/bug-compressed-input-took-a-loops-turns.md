# Compressed input took a loop's turns

2027-01-10 · current

**Who found it.** A model, testing the clients.

**How it showed.** Sixty connections sent compressed pings with long tracing contexts, and a kazoo client beside them lost its lock.

**The cause.** A turn counted only the translated bytes. A block of 4 kB became a megabyte to decompress and scan, and counted as 3 kB.

**The fix.** Each nanosecond of translating counts as a byte. Once a turn has had a megabyte, a socket with a dialect waits in the line of long frames, in which hosts take turns.

**Test.** `TranslatorTest.inputThatIsCostlyButGivesLittleLetsTheLoopDoOtherWork`.

# The chart's names cut off Go clients at each update

2027-01-10 · current

**How it showed.** A model, testing the day's fixes, gave ten Go clients the connect string of the chart's notes, and ran `helm upgrade`. All ten lost their ephemerals, and dialled the old pods' addresses for good. No release had that string.

**Cause.** [The notes had come to give only the pods' names](bug-the-charts-address-led-to-a-lost-machine.md), and the Go client looks its names up once.

**Fix.** The string also has the Service, whose address never changes. Ten of ten Go clients then kept their sessions through an update. With a machine lost, so did all 42 Java clients of its server, at a timeout of 30 s.

**Cost,** by reading. The Service is a second way to a dead pod, on which a Java client may spend a quarter of its timeout. With up to 2 s of its sleeps, that can be too much for a timeout under 24 s. In one run at 10 s, none of 23 expired.

**Not chosen.** A Service for each server has neither that cost nor the gap below, and is the better design. No stand-in for the kubelet resolves or routes such Services, so it would have gone out untested.

**Left,** by reading. The Go client cannot start while one of its names has no address. The guide advises the Service alone for it.

**Test.** `ChartTest.itsNotesAlsoGiveAnAddressThatNeverChanges`.

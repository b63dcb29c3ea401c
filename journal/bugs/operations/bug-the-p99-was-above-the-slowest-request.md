# The console's p99 was above the slowest request

2027-01-10 · current

**Who found it.** A model, using the console of 0.6 in a browser.

**How it showed.** The worst p99 was 199 ms where the slowest request took 136, and 796 where it took 569.

**Cause.** A percentile is interpolated within buckets that double. With few requests the p99 lay at the far end of the last one.

**Fix.** A loop also notes its slowest request of each of the last 32 seconds, and a report has those. The last bucket ends there. Servers of 0.6 pass over the new field, and while one is counted the figure is as it was.

A sum for each bucket would have needed no clock. But the bucket's mean is up to a quarter too low for requests that are spread over it, and any wider guess is again above a lone request.

**Cost.** Two reads of an array and a store for each request, and no allocation.

**Test.** `InspectorTest.noPercentileIsAboveTheSlowestRequest`.

## Smaller faults of the same tour

Cut data say how much is shown, and how to get the rest. Slow says that a session without an id has ended or is hidden, and counts only the chosen cause. A limit's bytes are in thousands, as they were given. Another page of a list begins at that list, and Sizes fits a phone. `console-past.js` checks the last two.

# Other clients' pages broke a listing

2027-01-10 · current

**Who found it.** A model, testing the clients of 0.6.

**How it showed.** A client listed a directory by cursor, and deleted each page. Another client of its loop read 10,000 pages meanwhile. The first one's next page got `BADARGUMENTS`, which is allowed only after a reconnect.

**Cause.** All sessions of a loop shared 2 MB of cursors, and the oldest went first.

**Fix.** A connection also keeps where each of its own listings has got to. A page's cursor replaces the one that it went on from, so a long listing takes one place, and a walk down a tree keeps its parents'. The loop's table stays, for a client that asks for a page again.

**Cost.** A field in each session, and for one that pages up to 4 kB, or one path if that is longer. That is some twenty unfinished listings at once. Older ones are then only in the loop's table, as all were before.

**Test.** `PagesTest.aCursorOutlastsAnyNumberOfOtherPages`.

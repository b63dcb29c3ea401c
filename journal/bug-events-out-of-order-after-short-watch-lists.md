# Short pieces of a watch list gave events out of order

2027-01-05 · current

**How it showed.** A client listed one watch, paused for 400 ms, and listed another whose change was earlier. It got the later event first.

**The cause.** A silence of 250 ms and three round trips ended the list.

**The fix.** No silence does. A list ends at a request or a ping, or as soon as every watch has been named.

**The cost.** If a spent watch has a change since the client's last reply, an idle client's later events wait for its first ping, which is up to T/3. Tests that had relied on the silence now send that ping.

**The test.** `WatchListTest.noPauseBetweenShortPiecesEndsTheList`.

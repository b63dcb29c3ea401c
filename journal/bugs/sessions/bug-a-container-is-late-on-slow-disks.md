# A container is late on slow disks

2027-01-06 · replaced by [New ACLs kept locks on slow disks, and containers went late](bug-new-acls-kept-locks-on-slow-disks.md)

The check of the promises found this, on a crowded machine, and it is **open**. With syncs of 500 ms, 8 of 30 emptied containers went after more than 5 s, and the last after 6.5. With quick disks none did.

By reading, the commits that find and delete it come on top of `container.grace`. No fix was tried. `ReapingTest.itDoesSoAsSoonOnSlowDisks` is expected to fail.

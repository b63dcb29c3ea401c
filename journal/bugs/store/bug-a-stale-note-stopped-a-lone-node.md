# A stale note stopped a lone node, with the wrong reason

2027-01-06 · current

**How it showed.** A tester who attacked [the note of a lone node's last round](bug-order-log-lost-its-end-unnoticed.md) found two cases. Neither lost anything, or was ever released.
An operator deleted `committed`, as the guide says, and the power failed soon after. The node then refused to start again. And a node whose files had all been restored but for `lock` refused, and blamed `committed`.

**Cause.** The note was reset without a sync, so the old one could come back beside a new `committed`. The simulated disk hid that, since after a power failure its note was always zero. The message named one file whichever was the reason.

**Fix.** The reset is synced, and the simulated disk falls back to the note before the last. The message names `lock` if that is the reason.
The partly restored node still stops, since it does lack writes that it acknowledged, and looks just like one whose log was cut. To delete `committed` lets it go on.

**Cost.** One sync, at a start without `committed`.

**Test.** `DamagedDiskTest.evenIfThePowerFailsBeforeItsNextWrite`.

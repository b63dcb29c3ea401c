# The next release had the last one's name

2027-01-10 · current

**Found by** a model, [following the guide to upgrading](../../experiments/breaking-the-tools-of-0.6.1.md) at ec34eee4.

**How it showed.** `bin/release` made `signalbox-0.6.0.tar.gz`, as the release before does. So the guide's first step would unpack it over the running release, and leave nothing to roll back to. `status` and `upgrade` listed the nodes of either as 0.6.0. By reading, SignalboxMixedVersions cannot fire.

**Cause.** The changelog had begun 0.6.1, and the poms had not.

**The fix** raises the version to 0.6.1, and has the guide say which steps a patch release needs. It has no test of its own.

# An ACL's version comes again after an undo and a loss

2027-01-09 · current

**Found by** a model, testing the operator's tools. It is **open**, and has had no attempt and no test.

**How it showed.** `restore FILE --path` put a node back, its ACL was set, and a restore lost that. The next ACL got the same version, so a `setACL` with the lost one succeeded.

**Cause.** No zxid tells when an ACL was set, so `VersionSkips` only lifts its version to a floor, which is the loss's margin. The undo had already raised it by a larger margin.

**A fix to try.** Give an ACL a far smaller margin in an undo than any loss has, and let the floor count every earlier loss.

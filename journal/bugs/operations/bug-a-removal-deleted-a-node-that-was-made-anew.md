# A removal deleted nodes that were made anew, and an overwrite was half made

2027-01-10 · current

**Found by** a model that read the code. Both were then shown on real processes.

**How it showed.** The answers to `tree rm` were dropped, its store was restarted, and a client made 2,500 of the deleted nodes anew. The command deleted 846 of those, in one run of two. A stall alone did not show it, since the answers still came. And `tree load --overwrite` opened a node's ACL to all, and then failed at a quota, which left the old data readable.

**Cause.** A batch whose outcome was unknown was sent again, and named only paths. An overwrite set the ACL before it had tried the data.

**Fix.** A remove names the czxid that the walk has read. One that may have committed counts as a deletion if that node is gone. An overwrite asks the quota first.

**Still open, by reading.** A copy's batch that is sent again can bring back a job that was consumed in between, as a second run would. Only a receipt for each batch could tell, and that is a new kind of key.

**Tests.** `TreeCommandsTest.aRemovalWhoseOutcomeIsUnknownSparesANodeThatWasMadeAnew` and `anOverwriteThatAQuotaRefusesLeavesTheAclToo`.

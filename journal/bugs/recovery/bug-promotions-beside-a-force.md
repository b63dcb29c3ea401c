# A promotion went wrong next to a force, or to another promotion

2027-01-09 · current

**Found by** a model, reading the fixes of the standby.

| How it showed | Cause | Fix |
|---|---|---|
| `promote` could not stop an old primary that had needed `force-rejoin`. | Every look at it asked for its branch, which it has only once a server has run, and so served. | To know it and to stop it, its last branch is enough. |
| A standby that was promoted after its primary's force gave lower names. | It had seen lost versions, and so exited before it could store how far the primary had jumped. | The command connects afresh, waits for the primary's branch, and stores that. |
| A promoted cluster that was forced back to before its promotion gave out locks and names again. | A store that is locked gets no branch, and the second promotion knew nothing of the first. | The settlement notes the lost time, and a promotion adds a margin and a whole embargo for it. |
| `standby --off` revived a primary beside its promoted standby. | It took back the stop of a killed `promote`, and a forced one had followed. | It refuses. `reopen` takes that stop back, and is already the operator's word that no copy has served. A `promote` that fails also looks at the standby first. |

To have `--off` ask the standby would not do: it is given when the standby is gone.

**Cost.** Nobody can tell whether a standby's lost history had a promotion. So after any force on its store, even a planned promotion ends the sessions and has an embargo, until the standby has copied the tree again.

**Tests.** `PromotionAndLossTest`.

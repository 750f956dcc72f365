# Ordering a standby's copies

**Problem.** A holder's checkpoint was newer only if its index was higher and its copy's time later. A rollback lowers the indexes, so after a restart of the holders the wall clocks decided between two histories.

| Option, compared by reasoning | Verdict |
|---|---|
| **Epoch, term and index of each checkpoint, also of the catalog's archive** | Chosen. A new history's terms exceed the registered ones. The time of a partial renewal is deleted |
| Also refuse to copy a history until it is registered | It stops the copies whenever a group restarts while the standby's catalog is down, which is likelier than the case that it prevents |
| The register's number in each checkpoint | A new owner can have an older copy of the register, so the number could fall within one history |

Times still select the base of a merge if the positions are equal or each copy is ahead somewhere. They never make one checkpoint replace another.

**What remains.** A history that was copied but never registered can have higher terms than its successor. A holder that missed the rollback then wins, and the takeover prints that copy's time, so the replay covers the difference. No test shows it.

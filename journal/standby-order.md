# Ordering a standby's copies

**Problem.** A holder's checkpoint was newer only if its index was higher and its copy's time later. A rollback lowers the indexes, so after a restart of the holders the wall clocks decided between two histories.

| Option, compared by reasoning | Verdict |
|---|---|
| **Epoch, term and index of each checkpoint, also of the catalog's archive** | Chosen. A new history's terms exceed the registered ones. The time of a partial renewal is deleted |
| Also refuse to copy a history until it is registered | It stops the copies whenever a group restarts while the standby's catalog is down, which is likelier than the case that it prevents |
| The register's number in each checkpoint | A new owner can have an older copy of the register, so the number could fall within one history |

Times still select the base of a merge if the positions are equal or each copy is ahead somewhere. They never make one checkpoint replace another.

## A history that was never registered

**Problem.** A site restarts while its standby's catalog is down, and one holder copies the new history. The site is then rolled back while that holder is down. Both histories draw their terms above the same
registered one, so the lost one is as likely as not to rank higher. `StandbyFaultTest.aCopyOfAnUnregisteredHistoryDoesNotReplaceThatOfItsSuccessor` showed it: the returning holder's copy replaced the other holder's, and a takeover used it.

| Option, compared by reasoning | Verdict |
|---|---|
| The takeover reads the register | Too late: the holders have replaced each other's copies by then |
| A copy of an unregistered history keeps the previous copy's time | Every restart could add an interval to the reported lag, and a first copy has no previous time |
| **Each checkpoint names its log's histories and the register entry that it continues** | Chosen. A checkpoint that lacks the other's registered history is the older one, by the register's own test. Naming the histories keeps an owner with an outdated register from losing to its predecessor |

Two histories that were both never registered have no order, since no process has seen both. That needs the standby's catalog to be down from the first restart until the site is destroyed, so such a standby counts as disconnected.
The takeover prints the time of the copy that it uses, and a replay from there is exact with either.

# A takeover from a backup revived a removed rule

Found by a model that tested an upgrade. A rule that was removed after the backup shed about 2 s after `take-over-site --backup` had returned.

**Cause.** A rule from a backup is recognized by its cluster id, which `cluster restore` changes and a takeover keeps.

**Fix.** The epoch says that it began with a takeover from a backup. A partition that adopts it first logs an entry that gives its armed rules of single views another cluster id, so they are
blocked as `restored_from_backup` until `rules apply`. Wildcard rules need none: they wait for the other partitions' policies, which have the removal.

**Regression.** A model that tested the fix found that `rules restore` was refused for a shed rule that the following `rules apply` removed or disarmed: such a state kept the other cluster id.
That edit now gives it the running cluster's id again. After `cluster restore` it stays suspended on purpose, because the cluster may be a trial copy, and so a takeover keeps the id of a rule that is already suspended.

**Cost.** Unchanged rules of single views wait for `rules apply` too, which the command already asked for.

**Left.** A takeover from the standby still loses the rule changes of the standby's lag. So does a wildcard rule whose change no remaining partition has.

The same model found that a removed rule still sheds if its view moved to the lost site after the backup (2 of 2 runs). The suspension is logged once, when the partition adopts the epoch.
Reconciliation repeats the move later, and imports the archived rules with the running cluster's id. A fix must suspend those imports too, and was too late to test for this release.
An inhibit of all rules before the takeover prevents the shed.

**Test.** `LostHistoryRuleTest.aRuleFromATakeoversBackupSendsNothingUntilItIsApplied`, `anOperatorRestoresTheShedOfARuleThatIsDisarmedAfterATakeoverFromABackup`,
and the expected failure `aRemovedRuleOfAViewThatMovedAfterTheBackupSendsNothing`.

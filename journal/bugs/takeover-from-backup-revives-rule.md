# A takeover from a backup revived a removed rule

Found by a model that tested an upgrade. A rule that was removed after the backup shed about 2 s after `take-over-site --backup` had returned.

**Cause.** A rule from a backup is recognized by its cluster id, which `cluster restore` changes and a takeover keeps.

**Fix.** The epoch says that it began with a takeover from a backup. A partition that adopts it first logs an entry that gives its armed rules of single views another cluster id, so they are
blocked as `restored_from_backup` until `rules apply`. Wildcard rules need none: they wait for the other partitions' policies, which have the removal.

**Cost.** Unchanged rules of single views wait for `rules apply` too, which the command already asked for.

**Left.** A takeover from the standby still loses the rule changes of the standby's lag. So does a wildcard rule whose change no remaining partition has.

**Test.** `LostHistoryRuleTest.aRuleFromATakeoversBackupSendsNothingUntilItIsApplied`.

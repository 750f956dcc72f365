# `force-recover` said that intact disks lose nothing, and lost a reading

Found by the storage tester, a model. Of four voters, two committed a configuration of three and further readings, and were then lost.

**Cause.** The command announced a loss only if the missing nodes were a majority of the voters that the reachable logs name.

**Fix.** It announces one from half of the voters on. A change adds or removes one voter, so half of them can be a majority of the next configuration, and fewer cannot.

**Cost.** None.

**Tests.** `ForcedRecoveryTest.lossIsAnnouncedIfHalfOfTheVotersAreMissing`. `storage/forced_recovery_denies_loss.py` passes.

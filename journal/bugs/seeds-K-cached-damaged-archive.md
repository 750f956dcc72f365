# A standby's second holder never got a copy after a damaged file (seeds-K)

Found by the simulator (history seed 309136, on d3f76aa8). After a flipped bit on the disk of the first holder, `cluster remove-node` of that node
never finished, because no other node got its standby copy.

**Cause.** Successive copies share the archive's file, and the holder repairs it with its next copy. But it had cached the damaged bytes for the second
holder, whose retry every second kept that entry from expiring. The shared file was never released.

**Fix.** A write to a checkpoint's file drops the bytes that were read from it.

**Cost.** None.

**Test.** `StandbyFaultTest.aHolderServesAnArchiveThatItHasRepaired`.

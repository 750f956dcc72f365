# Four of five nodes did not resume after a staggered power loss

Found by the storage tester, a model. Nodes D and E lost power 8 s before A, B and C, and C did not return. The site waited, while D and E said that four voters suffice.

**Cause.** D and E had lost their votes, and three restarted voters must all take part.

**No safe election exists.** A, B, D and E hold the same bytes in these two histories:

1. Every acknowledged reading is on A or B.
2. A and C acknowledged a reading that B lacks, and A restarted from an older disk.

The second has one lost disk, which must lose nothing, so the four cannot resume by themselves. Keeping five voters would avoid that, but the site would then stop at a third
failure, which it now survives.

**Changed.** D and E say that their list of voters is outdated, and A and B name the voter that they need. The documents state the limit. `force-recover` resumes the
site, and loses nothing if the disks of A and B are intact.

**Tests.** `ForcedRecoveryTest.restartedVotersElectNobodyWithoutADemotedOne` checks the wait and both messages. `storage/staggered_power_loss.py` checks the wait and the recovery
on real processes.

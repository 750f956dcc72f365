# The status was healthy while nothing committed

Found by the storage tester, a model. The disks of both followers stalled, every reading got 503, and `cluster status --check` exited with 0.

**Cause.** A replica with a leader reported no wait, and followers answer heartbeats without their disks.

**Fix.** A replica reports a sync that has taken over 2 s. A leader reports 2 s without a commit, and names the voters that lack the next entry.

**Cost.** None.

**Tests.** `StalledDiskTest.statusSaysWhyNothingCommits`. `storage/stalled_disks_look_healthy.py` passes.

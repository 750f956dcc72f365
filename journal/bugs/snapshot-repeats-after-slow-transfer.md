# A slow snapshot was followed by another

Read in the code by a model that tested 0.3.0, and reproduced in the simulator. It may explain the replica that was still catching up 180 s after a site's restart; that run was not repeated.

**Cause.** The leader kept up to 64 MiB of log during a transfer, but returned to 8 MiB as soon as the member accepted the snapshot. That dropped the entries which the member needed next.

**Fix.** The longer log stays until the member lacks less than a window, or is silent for 2 s.

**Test.** `StalledDiskTest.memberCatchesUpFromTheLogAfterASlowSnapshot`.

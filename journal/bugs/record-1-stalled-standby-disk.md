# One stalled disk stopped all standby copies, and hung a takeover (record-1, record-9)

Found by the record tester, a model. A takeover lost 45 s. Another ran past its timeout without any output.

**Cause.** The stalled node still reported as a working holder, and staging polled it without a deadline.

**Fix.** `DiskBacklog` times the disk jobs of checkpoints. A node whose disk is 2 s behind does not report, so the other candidates replace
it. Staging fails with the node's name, and the next attempt omits it. A slow network is [platform-4](platform-2-faulty-standby-holder.md).

**Cost.** A takeover can start with one replica fewer.

**Tests.** `StandbyFaultTest.anotherNodeCopiesWhileTheDiskOfTheFirstHolderIsStalled`, `aTakeoverOmitsANodeWhoseDiskIsStalled`. On real
processes, `storage/record_1_stalled_standby_disk.py`, `storage/record_9_takeover_stalled_disk.py` pass.

# The standby of a large partition lagged by over 15 s

The backups tester, a model, read it in the code. The simulator confirmed it with a checkpoint of over 24 MB and a round trip of 80 ms.

**Cause.** The lanes grew with the copy's size, but one checkpoint used one lane: 256 KiB per round trip.

**Fix.** A checkpoint has one chunk in flight for each 8 MiB.

**Cost.** It takes as much bandwidth as several partitions of the same total size.

**Test.** `CheckpointTransferTest.standbyOfOneLargePartitionLagsUnder15Seconds`. It has no script.

The same tester suspected a restore or takeover onto an application version that cannot load the checkpoints. The command names the missing fields, and
finishes with all data once the nodes are upgraded, as that class's other tests show.

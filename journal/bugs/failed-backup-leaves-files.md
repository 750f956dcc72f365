# A backup that failed on a full disk could not be repeated in its directory

**Found by** the tester of the operator's tools, a model, in 3 of 5 backups onto a full disk.

**How it showed.** The command exited with 1, and left segments without the marker `incomplete`. Each repetition was refused, because the directory was not empty.

**Cause.** The first failed download ended the command, which deleted its files and the marker. The other downloads went on, and created files again.

**Fix.** `BackupDirectory` refuses writes once it has deleted those files.

**Test.** `BackupDirectoryTest`.

# The salvage of a truncated log was reported as complete

Found by a model that tested 0.3.0. With its newest log file truncated, emptied or missing, a directory gave 16 of 40 readings per meter and exit status 0.

**Cause.** Only a later record revealed damage, so a lost end looked like an unconfirmed write. Segment files that the shortened log did not list were ignored.

**Fix.** `StoredLog.findDamagedEnd` checks what the writer guarantees: a preallocated file has its full length, a spare follows a file in use, and a full file has a successor.
A segment of readings that is newer than the log's end is reported too. It is sent only if the log's end is damaged: beside an intact log it may be of another history, whose handles name other meters.

**Cost.** A directory is falsely incomplete if its node lost power before its first spare was durable, or had just copied a segment ahead of its log.

**Limit.** A flipped bit in the last batch still has the bytes of an interrupted write.

**Test.** `DamagedLogSalvageTest`.

# Empty gzip members overflowed the stack

**Found** by a model that tested 0.3.0. 20,000 of them gave status 500.

**Cause.** `GZIPInputStream.read` calls itself after each member.

**Fix.** The nested call returns to a loop. That needs no limit, so the valid body is saved.

**Cost.** None known.

**Test.** `StrictGzipStreamTest.readsAnyNumberOfEmptyMembers`.

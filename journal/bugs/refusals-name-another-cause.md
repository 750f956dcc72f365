# Four refusals named another cause

**Found** by a model that tested 0.3.0. They were of a gzip file, an empty file of envelopes, an indented object, and one id in two Unicode forms.

**Cause.** Each reached a later check first.

**Fix.** Each is named: compression, the empty input, JSON Lines, and the code points with their line.

**Cost.** None known.

**Test.** `IngestFilesTest.namesTheCauseOfARefusal`, `TopologyTextTest`.

# A column of solar power became the device's generation

**Found** by a model that tested 0.3.0. Noon's reading hid the evening's, because its `Generation` was 3200.

**Cause.** A field that the mapping omits was matched in any spelling, even to a column that another field read.

**Fix.** Another spelling of `generation` or `sequence` is refused until the mapping lists the field, and a column that an entry reads is no default counter. Ignoring the column
was rejected: it would change the identity of readings whose `Sequence` is one, and count them twice. Names now also keep a dot between digits, and `mW` differs from `MW`.
An unmapped key that is exactly `generation` is still read, as documented.

**Without a mapping** the same file was still misread, as another tester, a model, showed. `ingest` and HTTP now reject the rows of a CSV table that has another spelling of `generation` and no sequence column, unless that cell is empty.
Release 0.3.0 documents other spellings, so a wider rule would stop correct gateways. JSON and brokers' messages are unchanged for that reason: a source cannot get a rejected reading again.

**Cost.** One more line in such a mapping, or a renamed column.

**Test.** `MappedValuesTest.readsACounterFromAnotherSpellingOnlyIfItIsMapped` and the two after it; `EventReaderTest.aGenerationInAnotherSpellingNeedsASequenceOrAMessage`, which also checks the outcome for a message.

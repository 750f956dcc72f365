# One `NaN` dropped the rest of a broker message

Found by the connectors tester, a model. Of an array of 100 readings whose second had `NaN`, one was saved, one was rejected, and 98 were in no count.

**Cause.** The sources used the reader of HTTP bodies, which stops at a syntax error. An HTTP sender gets 400 and can correct its body; a publisher cannot.

**Fix.** `JsonMessageReader` skips the invalid element by its quotes and brackets and continues. If those are unbalanced, it rejects each object that may start
in the skipped text. A CSV message without a valid header counts each row. A trailing zero byte, which counted as a rejection, is ignored.

**Cost.** After an unbalanced quote, objects in a nested array count as rejections too.

**Tests.** `EventReaderTest`: `aSyntaxErrorInAMessageInvalidatesOnlyItsElement`, `everyObjectOfACorruptMessageIsReadOrRejected` and `aMessageMayEndWithAZeroByte`.
`connectors/source_array_tail_dropped.py` passes.

# A resend between two steps of an import was counted twice

**Found by** two models that tested 0.3.0. One meter's 60 readings became 89; two moves of 300,000 meters with 1,000 resends a second counted 67 twice. No fault was needed.

**Cause.** A step of an import takes the rows that were saved after a boundary, and tells the destination which timestamps remain. `Extraction` derived those from the segments that it had not read.
Segments overlap in saved time after any earlier move into the partition, so the segments that it had read also held rows for later steps. Their resend matched no pending import, and was new.

**Fix.** The remainder covers every segment that has a row up to the boundary, read or not, lost ones too. If an unsealed batch may have such a row, the remaining timestamps do not shrink.

**Test.** `RepeatedMoveTest.aResendBetweenTwoStepsOfAnImportIsNotSaved` resends a backlog after each step.

**Cost.** A resend gets `retry` for a few more steps.

# "Not found" for a meter that exists

**Found by** the tracer of the failing seeds (seeds-B) and the clients tester (clients-13), both models.

**Symptom.** A client with an old map was told that a meter did not exist, after the former nodes of a taken-over site had returned. A read got 404 for a meter that a cut-off site had added.

**Cause.** A look-up combined denials without comparing their epochs and topology versions, and any Raft leader could give one. A new read shared the result of an earlier subscription's look-up.

**Fix.** Each denial and each page of ids carries `KnownTopologies`. The result counts only if no site knows a later epoch or version of another. A leader answers only if its node may serve.
An observer that joins after "not found" waits for the next look-up.

**Cost.** A few bytes per reply. A look-up that overlaps a change is "unreachable" and is repeated.

**Tests.** `AbsenceTest`, and the `triggered-faults` workload. `clients/outdated_not_found.py` passes.

# A revoked token's long poll got events for 30 s

**Found** by a model that tested the connectors of 0.3.0, with `clients/revoked_token_gets_later_events.py`.

**Cause.** A read's token was checked only at its start. Reports, paced pages and `min_version` wait too.

**Fix.** After each reload of the tokens, `HttpApi` checks every unanswered GET again, and answers 401. A write is not ended that way, because 401 would deny an effect that it may already have.
It is checked once its body has arrived, as before.

**Cost.** One digest per waiting read every 2 s.

**Test.** `SecureClusterTest.revocationEndsALongPoll`.

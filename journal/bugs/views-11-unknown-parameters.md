# Five operations ignored unknown parameters (views-11, clients-16)

**Found by** the views and clients testers, both models.

**Symptom.** `DELETE /v1/feeds/NAME?dry_run=true` retired the feed.

**Cause.** Those handlers did not call `Parameters.checkNames`.

**Fix.** They do now.

**Cost.** Such a request gets 400.

**Tests.** `HttpApiTest.refusesAnUnknownParameterOfEveryOperation`, which fails without the fix.

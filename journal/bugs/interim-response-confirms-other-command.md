# A webhook's 102 let one command take another's 200

**Found** by a model that tested 0.3.0. A shed that its receiver refused with 403 was recorded as `confirmed`.

**Cause.** Vert.x passes each 1xx status but 100 and 103 on as final. The connection returned to the pool, and the next request got the first one's real response.

**Fix.** `InterimResponseFilter` discards all 1xx responses, so an attempt waits for its final status.

**Cost.** None.

**Test.** `HttpWebhookSenderTest.waitsForTheFinalStatusAfterInterimOnes`.

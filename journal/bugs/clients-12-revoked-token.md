# A revoked token kept writing and reading (clients-12)

**Found by** the clients tester, a model.

**Symptom.** A chunked POST saved a reading 60 s after the revocation. A WebSocket that did not answer the Close frame got data
for 10 s more.

**Cause.** The token was checked only at the request's head. Three of the five paths that close a WebSocket left its session open,
and Vert.x keeps such a socket writable.

**Fix.** The token is checked again when the body has ended, before anything is parsed. Every close goes through
`LinkSocket.close`, after which the socket neither reads nor sends.

**Cost.** One more digest per POST.

**Tests.** `SecureClusterTest.revocationRefusesABodyThatEndsLater` and `revocationSendsNoDataAfterAnUnansweredClose`. Both fail
without the fix.

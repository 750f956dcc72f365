# A Python subscription went back to lower versions (clients-2)

**Found by** the clients tester, a model.

**Symptom.** After quick subscribing and unsubscribing and a node's restart, a third of the reads had a lower version than the one
before.

**Cause.** With websockets 10.4, a cancellation at the end of the handshake is swallowed. The forgotten link task lived on beside
its successor, and both wrote the same copy.

**Fix.** A link task checks that it is still the client's task before it changes any copy. The lead that an `EOFError` ends the
task for good reproduced with a fake socket; it now reconnects.

**Cost.** None.

**Tests.** `clients/python/tests/test_links.py`. Each test fails without the fix.

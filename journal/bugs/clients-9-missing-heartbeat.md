# No heartbeat while every subscribed view was missing (clients-9)

**Found by** the clients tester, a model.

**Symptom.** The Python client reconnected every 1.1 s.

**Cause.** A publisher sent heartbeats only while it had a channel, and a missing actor has none.

**Fix.** It also sends them while its session has a subscription.

**Cost.** Ten frames a second on such a socket.

**Tests.** `HttpApiTest.sendsHeartbeatsWhileEverySubscribedViewIsMissing`, which fails without the fix.

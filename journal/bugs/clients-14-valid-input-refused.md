# Small chunks and a large frame were refused (clients-14, clients-17)

**Found by** the clients tester, a model.

**Symptom.** A 10 MiB body with one chunk per row always got 503. One frame of 2,000 subscriptions closed the WebSocket.

**Cause.** Each chunk was charged 64 bytes of the body budget. The frame limit was the library's 64 KiB, although a message may
have 256 KiB.

**Fix.** Small chunks are merged up to 1 KiB. A frame may be as large as a message, and the limit is documented.

**Cost.** A paused WebSocket reserves up to 5 MiB of its heap share instead of 2. A fixed limit was tried first, and made
`SmallNodeTest` fail, because a small heap could not reserve that. The frame limit therefore falls to 64 KiB with the heap.

**Tests.** `HttpApiTest.acceptsABodyOfManySmallChunks` and `readsALargeFrameToItsLastMessage`. Both fail without the fix.

# A connection that arrived as the HTTP port was bound was dropped

**Found by** a model that ran a checker against starting nodes on busy cores.

**Symptom.** The client's connection was reset, and the node logged "Failed to register an accepted channel" with an `IllegalStateException` in `VertxEventLoopGroup.next`.

**Cause.** Vert.x's `listen` hands the bind to the acceptor thread, and only then adds the server's event loop to the listening socket, on the calling thread. A socket that is accepted in between has no event loop.

**Fix.** `ConnectionLimiter.startServer` disables accepting until `listen` completes. Early connections wait in the kernel's backlog.

**Test.** `ConnectionLimiterTest` connects while the calling thread is between these two steps. Its first version blocked the HTTP thread instead, a wrong guess, and passed without the fix.

**Cost.** None after the start.

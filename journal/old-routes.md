# Old routes

A router learned of a move only from the former owner's `MOVED`. With that site cut off, a moved meter got `retry` for the whole
cut, although its owner was next door.

| Option | Result |
|---|---|
| Drop all routes at each topology change | Not built: adding one meter would locate two million again, at once |
| Treat a stalled partition's events as moved | Not built: such events hold back no feed, so after the heal a view could be fresh without them |
| Locate them again, and keep the route until another partition has the source | Chosen |

Only routes from before the latest topology change are verified, only once their partition has stalled for 600 ms, and at most
40,000 a second. A redirected event stays in its old batch, whose result for it is ignored: rebuilding the batch would change the
order of the other events, and its event count while a reply may be in flight.

On two real sites, the first POST after the cut was saved in 0.65 s and the next in 0.03 s.

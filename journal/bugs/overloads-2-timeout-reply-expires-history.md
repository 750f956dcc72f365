# overloads-2: after a stalled node's 503, the retry of a history gets `expired`

**Found by** the overloads tester, a model.

**How it showed.** A node paused for 1.5 s while it saved 40,000 irregular readings of one meter. About 8,000 of the resent ones got `expired`. The count was exact.

**Cause.** The HTTP thread's timer answered before the event loop, and marked the whole body `retry`. The [retry digests](connectors-8-irregular-history-stalls.md) cover 5,120 readings.

**Fix.** None was tried. The HTTP thread would need the stalled loop's results so far.

**Cost.** None.

**Test.** `views/overloads_2_timeout_reply_expires_history.py`, an expected failure.

# Look-ups of unreachable meters blocked a starting source

**Found by** a model that tested 0.3.0. A source that started while a third of its buffer's worth of meters was unreachable left the healthy site stale until the heal.

**Cause.** Once the share for unreachable events was full, `SourceLocator` refused a look-up's events and forgot the id. Its next event started a first attempt, and first attempts block the writer until they time out.

**Fix.** The look-up continues without events for 10 s after the id's last refusal, so later events are refused at once. A plain set of refused ids was the alternative. It would not notice that one of two unreachable sites has returned.

**Test.** `UnlocatedSourcesTest`.

**Cost.** About 200 bytes per such id. The first attempts after a start still block the writer once per id.

**Limit.** It keeps as many ids as the buffer takes events, 2M by default. Further ids behave as before.

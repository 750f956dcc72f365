# identity-4: the pace of a late series was misjudged

Found by a developer, a model, with `SequencePropertyTest`. Of 4,000 seeds, 70 gave a true resend `expired` (seed 76), and 13 rejected a valid late reading.
Reading the code showed the opposite error: after a step back, current readings that a gateway posts at irregular times all got 200, and none was shown.

| Error | Cause | Fix |
|---|---|---|
| Hidden readings | Only the first events of successive requests were compared. Their delay varies with the posting interval | `PaceCounter` also compares the last ones |
| `expired` resends | The tolerance for batching was 40% of any pause | Above 25%, it is at most 0.6 reporting intervals |
| Rejected late readings | A current series took the advance of a whole request for the meter's interval, so a gap of one reading seemed to have no room | It keeps the shorter of its last two steps |
| The same, for a counter near 2^40 or 2^42 | A gap that spans two domains was not known as one | `SourceHeader.isInGapBetweenDomains` |

**Indistinguishable histories.** Resends without digests that arrive at their original pace, while the meter sends nothing new, are also the readings of a clock that stepped back.
They get `expired`, which loses nothing.

**Cost.** A request's last event is known only when the next request starts, so an irregular series is rejected from its fourth request. The stored series has a second sample.

**Tests.** `EventIdentityTest.rejectsACurrentSeriesThatIsPostedAtIrregularIntervals`, `SequencePropertyTest.takesNoIrregularReplayForACurrentSeries`, and
`views/readings_1_batched_series_hidden.py --irregular`. Seeds 0 to 9,999 pass with the unchanged model.

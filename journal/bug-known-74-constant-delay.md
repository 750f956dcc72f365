# Old numbered readings at their original pace passed a hold (known-74)

**Found** in an audit of the regression scripts, by a model. Yesterday's readings, not sent as backfill, shed load within 14 s.

**Cause.** Any steady offset was taken for a wrong clock. Two histories give the cluster the same bytes at the same times: a meter whose
clock is an hour behind, or stood still during an hour without supply; and a correct meter whose readings all arrive an hour late.

**Fix.** The source stays live in both, and `SourceClock` records how much of its offset may be a delay. No hold rests on such a source: the
rule acts if the other sources suffice, and is otherwise blocked with `depends_on_old`. Evidence for a wrong clock clears that: a feed that
is not lost, a clock that is ahead, stopped or over 20 years behind, or a step back between two nearby readings. Holding the source instead
was rejected, because it would list meters with wrong clocks as outages.

**Cost.** A meter without a feed whose clock really is over 60 s behind justifies no command; a feed is the way out. It also takes the
slower path for each reading. Every hold starts with a scan, and is scanned about once a second while such sources exist. A clock record has
8 more bytes.

**Without a hold.** A rule with `hold_ms: 0` decided on the view's row alone, which shows no old values. It now needs one scan too. That delays its
command by a round trip to the farthest partition, and a value that returns within that time causes none.

**Open.** A delay under 60 s from the first reading on, and one behind a feed that keeps confirming, give the same requests as timely meters with
slow clocks. In the second case the gateway's confirmation is false, and nothing else could show that. Sending no command would block the rules of every
fleet with slow clocks, without a way out.

**Test.** `OldValueRuleTest.oldReadingsAtTheirOriginalPaceDoNotPassAHold` failed before the fix; `aClockThatIsEvidentlyWrongBlocksNoCommand`
covers the evidence. The ground-truth oracle demanded commands in the ambiguous case (seeds 221 and 239), and was changed for it.
`oldReadingsAtTheirOriginalPaceCauseNoCommandWithoutAHold` and `anOldEnergyCausesNoCommandWithoutAHold` failed before the second fix.
`aConstantDelayCausesNoCommand` is the expected failure.

# Report intervals and readings without power

Release 0.2.0 had one silence timeout, so a 15-minute meter was silent, held and dark for 99% of the time. It also rejected a last gasp or an energy
reading without `power_w`. The options below were compared by reasoning; only the chosen ones were built, and their cost per reading was not measured.

## Where an interval is stored

| Option | |
|---|---|
| One interval per transformer | Fits the view's parameters, but utilities replace meters one by one |
| A default per transformer, with exceptions | A 2-second meter that a reconciliation links there would inherit 15 minutes, and look live for 45 |
| A property of each source | The natural model. Definitions, edits, exports, imports, digests, splits and the conflict merger would each have to carry it, and one omission loses it silently |
| **A list after the view's parameters, by a hash of the meter's id** | All of those already carry parameters. A meter that loses its entry gets the short timeout, which is the safe side |

An entry is one 64-bit value. Building the graph refuses two ids of one transformer that share the 47-bit hash and differ in their intervals.
The engine looks an interval up when it needs it, so there is no derived column to keep equal on replicas. A partition without intervals pays one
branch per reading; one with intervals hashes the id. `--changes` takes its slower path for a meter with an interval, because two views' parameters change.

## Rules

A rule waits at most one silence timeout for a meter to confirm its value. Waiting 45 minutes would stall it, and trusting a 40-minute-old
value would shed load that has gone. The first version therefore made every meter with an interval over 2 s unproven. Declaring 5 s then disabled a rule that worked
without the column, and no key let a rule act on 15-minute meters. Now a meter that is due within the silence timeout is proven for that long, and a slower one only if `max_clock_lag_ms`,
the age that the rule accepts, covers its interval. `accept_unproven` does not lift either limit, because it is set for wrong clocks.

That change let a value turn unproven without a new reading, which the hold did not expect: `ground-truth` seed 16000030 shed on frozen spikes. Scans now report such weights separately.

The first version missed the event log, which after a gap waited 6 s before it called silence an outage. Every slow meter whose timeout ended
in the gap would have been logged. `EventLogTest.aSlowMeterHasItsOwnTimeoutAfterAGap` covers it.

## Readings without power

| Option | |
|---|---|
| Make `power_w` optional | A misspelt key beside a voltage would be saved without its power |
| Apply an energy reading as a late one | Two energy readings that are both newer than the last power could not be ordered without another field in the row |
| **`power_w` stays required unless another field is sufficient; the reading is shown, but renews nothing** | The existing order of readings applies. A power reading that arrived after a newer energy reading was late and not shown, so a head-end system whose energy channel was faster left its meters silent |
| **The same, and the source keeps the key of its last reading with power** | A reading between that key and the shown one is judged as if it had arrived in order. Only a meter whose newest reading lacks power has the record |

A JSON reading with `energy_wh` and a misspelt power key was saved as an energy reading. An energy reading with any unknown key now needs an explicit null, as CSV needs the column.
A last gasp is exempt: rejecting it would hide an outage, and the misspelling already rejects the meter's other readings. A mapping's pointer that matches nothing is not detected.

## In the simulator

A quarter of the ground-truth runs declare 3 s for half of their meters. An engine that ignores the interval fails 3 of 100 seeds.
A rule that counts a reading for the whole extended timeout passed 400 seeds: the oracle's tolerances leave only 2 to 4 s in which it could show. That bug is therefore not planted.

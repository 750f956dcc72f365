# documents: pages contradicted each other

**Found by** a reader of the documents, a model.

| Statements | Outcome |
|---|---|
| A planned move loses nothing; it can lose readings | The product was fixed: recovery-4, -5, -6 and -16 |
| Five nodes survive two lost disks; the guarantee covers one | The guarantee states the stronger promise |
| A destroyed site loses 15 s or the cut; an overload extends it | The README says so. Refusing readings while the standby lags would break P6 |
| No promise needs wall clocks; the Kafka replay and the timestamp checks do | The assumption names both. A timestamp can be judged only by a clock |
| Views stay fresh across one cut pair; they are fresh again within 2 s | 2 s. A cut must be detected before its detour opens |
| Stale after about 1 s, 1.2 s or 2 s | The threshold is 1 s, the promise 2 s, and the simulator's check 1.2 s |
| A reply takes 1.5 s; a busy node can be later | A node without CPU is a known issue |
| A resend is a duplicate; it can get `sequence_conflict`. A saved reading is shown; some are not | See identity-1 and known-15 |
| Sequences may have gaps; they must be consecutive | Gaps are accepted, and cost more |
| Any exception stops a replica; one in `addInput` does not | `upgrades.md` describes both cases |
| P2 omits the second writer after a rollback | The README's known issues list it |
| HTTP clients keep working; some input is now refused | The upgrade steps say so. That input was saved wrongly or could stop a node |
| Feeds post every 200 ms or 250 ms | 200 ms |
| `IMPLAUSIBLE_VALUE` has no wire code | It is 10 |
| A Java client cannot locate a meter across a cut pair | It can, as `DetourTest` shows |

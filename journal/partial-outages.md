# What `outages` lists

**Problem.** The query listed a transformer only if every meter was dark, so it omitted 99 of 100 meters at 0 V, and a blown phase fuse. It also listed a
transformer that delivered 10.8 kW, because its meters' voltage sensors read 0. A cut MQTT bridge looked like a blackout, with nothing to tell them apart.

| Threshold | Result |
|---|---|
| Any dark meter | With 50 meters per transformer and 1% of them out of radio range, 39% of the transformers would be listed (calculated). `missing_meters` has those |
| A share of dark meters only | Hides a single broken service line, which its last gasp has proven |
| **Any last gasp, or more dark meters than `degraded_percent`** | Chosen. It needs no new setting |

**0 V with power** is two cases: a faulty sensor, or a last gasp that carries its last interval's mean power. Treating it as never dark would leave the second
unconfirmed. It counts once the meter stops reporting, which costs such meters 6 s. `deenergized_meter_count` still depends on the newest reading alone.

A tester, a model, then showed de-energized meters with a backup supply that report 0 V and 1 W. They were in no list, so a last gasp may now have up to 10 W.

`is_confirmed` has its own sum. Deriving it from `deenergized_meter_count` would let a faulty sensor confirm its neighbours' silence.

A partial outage has its own start time, because programs read `outage_detection_unix_ms` as "all meters are dark".

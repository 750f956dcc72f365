# `outages` lacked dark meters during moves

The storm benchmark showed it on 120 virtual servers: 221 of 17,875 rows had too few dark meters, on pages without a flag. On the simulator, a move over links of 150 ms gave 3 dark
meters instead of 10. A first fix flagged such pages as `topology_changing`. The list then never completed during the storm, and a later run lacked 4 rows without a flag.

A silent meter behind a lost feed is only possibly dark, and a move lost feeds in two ways.

| Cause | Fix | Test |
|---|---|---|
| A frozen meter's transit feed was never confirmed, and expired after 1 s | A gateway confirms it while none of its events waits | `QueryTest.darkMetersStayDarkAndListedWhileTheyAreFrozenForSeconds` |
| A moved meter's reading held back its gateway's whole feed while it looked for its owner. The missing T13516 had not moved; its gateway's T13514 had | That reading holds back nothing at its origin, and a request waits 100 ms for it | `QueryTest.aMoveOfAGatewaysOtherTransformerLeavesItsDarkMetersDark`, `CutOverTest` |
| The list was ranked by dark meters, so a row passed the cursor when its feed returned | The rank includes the possibly dark meters | `QueryTest.anOutageWhoseFeedReturnsBetweenTwoPagesIsListed` |
| Every page was flagged from a change's commit to its end | A list of all partitions relies on their edit versions, and on expired transit feeds | The first test |

That the 4 rows passed the cursor is inferred from T13516's gateway and the times. After these fixes the list was exact in one run on 120 virtual servers.

**Left.** A page is still flagged while a moving meter's reading has waited for over 1 s (`QueryTest.outagesAreExactOrFlaggedWhileDarkMetersMove`). A feed that is lost through overload
lowers `dark_meter_count` like any lost feed, and its transformers without a last gasp are only in `unreachable_transformers`.

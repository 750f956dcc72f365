# The page of a substation or region said "Rules 0" above a shed

**Found** by a model that tested 0.3.0 in Chromium.

**Cause.** The table had only the rules on the view itself, while every other panel of the page covers what lies below it.

**Fix.** The page reads the grid's shed, undelivered and unknown states, and keeps those whose view is among its descendants. It lists the descendants only while some rule state is on another view.
If the grid has over 1,000 shed states, or over 100 of the other kinds, the table says INCOMPLETE, also on the overview, which had been cut off at 100 without a notice.
A filter by ancestor in `GET /v1/rules` would lift that limit, and needs a walk of the graph in each request.

**Cost.** One `transformers` query per 1,000 transformers of the area, every 10 s.

**Test.** `console-lists.test.js`, "the page of a substation or region lists the sheds below it".

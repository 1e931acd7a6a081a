# No fix: a write token can learn which series exist

Found by an independent test of tenants and tokens in 0.7.0. The script `write_token_learns_of_series` is expected to fail.

**How it showed.** With its limit on new series used up, a token's writes get 204 for exactly the series that others have stored.

**Cause.** A series is new for its region, and not for a token.

**Why no fix exists.** Past the limit, a write of a known series is to be stored, and one of a new series is to get 400. Those two answers are the leak. To make them equal, one has to go:

| Option | What it loses |
| --- | --- |
| 204 for both, dropping the new series | Acknowledged points |
| 400 for both, storing the known series | Every write of a healthy sender fails while another of its machines is over the limit, and no answer says what was stored |
| 400 for both, storing neither | The whole fleet's readings, for one bad label |
| Counting a series as new until this token has written it | A token under a new name that takes over a running fleet has its readings refused, with a status that agents do not repeat |

The last keeps the most, but it redefines the limit. Rows and files do not say who wrote them, so every region would also have to store a set of series for each token, through moves, splits and restores. None was built.

A guess writes a point into each series that it finds, so it needs the right to overwrite that series, and leaves a trace. A token with `db=` learns nothing of other dbs.

A second reading agrees. Equal answers would not even end the leak: known series take no room, so a token can also tell them from how many new ones still fit afterwards. Only the last option closes that.

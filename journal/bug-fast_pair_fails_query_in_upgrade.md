# `fast_pair_fails_query_in_upgrade`

Found by an independent test. The finder's note follows.

- Kind: a short query is refused (no wrong answer). Brought by 1becb845: its parent answers. It is fast_pair_fails_short_query again, for claims. writing.md admits that such a read "holds them all".
- Promise: with a replica label "queries need no change"; a query may read about 3M points of a series.
- Trigger: a 500 Hz pair before the finalize, and one point with no claim within 32 minutes. What 0.5.0 stored is such a point.
- Expected: 500. Got: 422 "ask for a shorter range", for a range of 1 s. Runs: 2 of 2. The control and the parent hold (1 each). 0.5.0 was not run.
- At 250 Hz it answers, but in 5.9 s against the parent's 0.7 from the buffer, and 2.0 against 0.1 from files (one run each, on a loaded machine).
- Cause (by reading): `unmarkedBear` in `Copies.shown` now widens every copy by the whole 32 minutes beside claims too.

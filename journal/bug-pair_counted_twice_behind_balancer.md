# Open: `pair_counted_twice_behind_balancer`

Found by an independent test. No fix has been tried. [Its script](../testing/known-bugs/scripts/pair_counted_twice_behind_balancer.py) shows it, and the finder's note follows.

- Kind: wrong answer. What is left of pair_counted_twice_by_old_gateway, whose script now holds; this one replaces it among the known bugs. Not brought by 1becb845: its parent gives the same in the default mode.
- Promise: each scrape of a pair shows once (writing.md, HA pairs), and a rolling upgrade changes no answer. writing.md admits the exception.
- Trigger: a 0.5.0 and a 0.6.0 gateway. Each replica's requests go to them in turn; or each keeps to one, 7 s of 15 apart (`--half`) or up to 2 s late (`--uneven`).
- Expected: 20 scrapes, a rate of 1. Got, after the finalize: 30 and a rate of 34,263 (2 of 2 runs); 40 (1 of 1); 40 (1 of 1). All three controls hold. 0.5.0 alone was not run.
- Cause: the old gateway writes no claim, and `Beats` lets such points hide a twin only at one steady interval, under 45% apart.

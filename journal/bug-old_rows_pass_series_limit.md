# Open: `old_rows_pass_series_limit`

Found by an independent test of [ac2fc930](bug-old_row_and_bad_file_block_known_series.md), which brought it and stays, since refusing or charging known series loses points. No fix has been tried. [Its script](../testing/known-bugs/scripts/old_rows_pass_series_limit.py) shows it, and the finder's note follows.

- Kind: limit not enforced; no data lost. docs/limits.md does say that rows which no leader judges within 1.5 s pass uncounted.
- Trigger: after a move and a live write, new series come with old timestamps while reads of data files take 4 s, or fail (--bad).
- Expected: with 101 of 250 used, one write of 100 passes, then 400.
- Got: slow, 8 of 10 pass and 201 are charged; --bad, 10 of 10 pass and none of them is charged.
- Runs: slow 2 of 2, --bad 2 of 2; the control holds (1). 0.5.0 holds with --bad (1).
- Cause, by reading: since ac2fc930 SeriesCensus.answer leaves a row unchecked while its table does not cover the write's oldest row. With an unreadable file it never does. Unchecked rows are never charged, so the token never goes over.
- Before the change (9b362931), --bad: holds: with 101 series stored of 250, writes of 100 new ones got [204, 503, 503, 503, 503, 503, 503, 503, 503, 503]; ['skerry_gateway_new_series_total{token="anonymous"} 201.0']
- Before the change, slow: holds: with 101 series stored of 250, writes of 100 new ones got [204, 503, 503, 400, 400, 400, 400, 400, 400, 400]; ['skerry_gateway_new_series_total{token="anonymous"} 201.0']

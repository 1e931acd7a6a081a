# Open: a write token can learn which series exist

Found by an independent test of tenants and tokens in 0.7.0.

**How it showed.** With its limit on new series used up, a token's writes get 204 for exactly the series that others have stored.

**Cause.** A series is new for its region, and not for a token. That is the finder's reading.

**Test.** The script `write_token_learns_of_series`, which is expected to fail.

**Not yet tried.** Counting by token would need a set of series for each. A token with `db=` learns nothing of other dbs.

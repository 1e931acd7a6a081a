# A write token could spell out labels through `/query`

Found by an independent test of deletes, retention and tokens.

**How it showed.** `SHOW DATABASES` with `match[]` named a db only if a series matched. A write token learnt an 8-digit customer number in 90 requests.

**Cause.** Any token may use `/query`, since agents do. It shared the label endpoints' code, and so their parameters.

**Fix** (faa5f68e). `SHOW DATABASES` builds its own read, narrowed only to the token's db. It answers 400 to `match[]`, `extra_filters[]`, `extra_label`, `start`, `end` and
`limit`, which it may not ignore. `CREATE DATABASE` reads nothing and takes them still, as an agent's URL may have `extra_label`.

**Other routes.** `/query` is the only one for any token, and those for none hold no data. A write's answer still tells its sender whether a series that it names in full is new, under a limit on new series.

**Test.** `TokenSightTest.showDatabasesCannotBeMadeToTellOfSeries`, which failed without the fix.

**Cost.** A read token cannot narrow `SHOW DATABASES` either. `/api/v1/label/db/values` does that.

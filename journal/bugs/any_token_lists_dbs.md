# A write token could list every tenant

Found by an independent test of tenants and tokens in 0.7.0.

**How it showed.** `SHOW DATABASES` gave a write token the names of all dbs.

**Cause.** `/query` takes any token, because agents call it with the one that they write with, and it did not look at the kind.

**Fix.** In acec5d3f the exchange keeps the whole grant. Without `read`, the answer has only the caller's own db, if it has one, and nothing is read.

**Test.** `TokenSightTest.onlyATokenThatMayReadLearnsOfOtherDbs`.

**Not taken.** A 403 would stop agents that check for their db before they write. With an empty list they send `CREATE DATABASE`, which succeeds.

# `stats=all` told a token what other dbs hold

**Found by** an independent test of tokens and tenants. 0.9.0 has it.

**How it showed.** Among empty answers, `regions` singled out the label values and metrics that only another db had.

**Cause.** A region is opened if its summary has each of the selector's labels, and a summary mixes all dbs.

**Fix.** A read that a token or a tenant's header confines gets only `timings`. The counts of steps and points go too, since another db's write discards cached steps.

**Cost.** Such reads lose the counts. A read's time still depends on what its regions hold for others.

**Test.** `TokenSightTest.statsTellNothingOfOtherDbs`.

An independent check ran the script again, and it held.

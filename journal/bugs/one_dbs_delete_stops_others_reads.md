# One db's delete stopped another's reads

**Found by** an independent test of tenants of 0.9.0.

**How it showed.** A token of db a deleted by 200 costly regular expressions. Db b's count of 100,000 series went from 0.3 s to a timeout at 15 s.

**Cause.** `SelectorIndex` filed each selector under its least shared condition, and so tried the expressions on every key before it looked at `db`.

**Fix.** Selectors with `db=` are filed by that db, and a key is tried only against its own db's and the unconfined ones. One that asks for two dbs is not filed at all. A key costs one more look-up while any selector names a db. If a db's selectors differ only by metric, all its keys are now singled out, in place of those metrics in every db.

**Not chosen.** Testing `db` first among the rest of a selector. A tenant could still file thousands of selectors under a metric or an empty label that another db's series pass.

**Test.** `SelectorIndexTest.oneDbsSelectorsAreNotTriedOnAnothersSeries`. The two tests with drawn selectors now draw conditions on `db`.

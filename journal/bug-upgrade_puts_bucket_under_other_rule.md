# Open: `upgrade_puts_bucket_under_other_rule`

Found by an independent test, whose note follows. The changelog now has the step, and the product still does nothing about it. [Its script](../testing/known-bugs/scripts/upgrade_puts_bucket_under_other_rule.py) shows it.

- Kind: acknowledged points expire after an upgrade that follows the changelog. Needs `SKERRY_OLD_BIN`.
- Trigger: under 0.4.0, a rule `{db="grid"}` and a bucket `grid/billing` that the longer default governs. Then the rolling upgrade. No fault.
- Expected: that bucket's points are kept as long as before, or the changelog says what to do.
- Got: the changelog does announce the new names, but asks only to repeat rules that are on the old name, and there is none. New points are `db="grid",rp="billing"`, so the short rule takes them: 204, and gone at its period.
  Late points get 400. Points under the old name are untouched; by the same 400 the changelog's `export | sed | import` would leave them out, before its "delete `{db="grid/raw"}`" (not run).
- Runs: 2 of 2. Control (a bucket with no slash): holds.
- Cause: `Database.of` splits the bucket, and nothing compares the rule that governs the old name with that of the new.
- Fix: have the changelog say to give each renamed bucket a rule with its present period, whatever rule or default sets that, and to check the import's exit code before the delete. Better, list a problem while a rule on `db="X"` is shorter than what governs a stored `db="X/..."`.
- Same mistake (read): tokens confined to `grid`, and deletes and queries of `{db="grid"}`, now reach the other bucket's points too.

# Open: `export_through_old_gateway_not_exact`

Found by an independent test, whose note follows. No fix has been tried. [Its script](../testing/known-bugs/scripts/export_through_old_gateway_not_exact.py) shows it.

- Kind: points lost and changed in a copy, with exit 0. Promises:  (the changelog says "`skerry export` writes exact JSON lines", and warns only of `dry_run`).
- Trigger: 0.5.0's `skerry export` reaches a gateway of 0.4.0: at any time before an upgrade's last step, or after a rollback. No fault. Needs `SKERRY_OLD_BIN`.
- Expected: an exact file, or a refusal or warning, as `delete` and `retention` give for such a gateway.
- Got: the old dialect, in silence. After the import, of two points in one millisecond only the later is left, under the earlier's time; integers are floats; NaN is a stale marker (seen by hand).
  The other way round, `skerry import` of an exact file through an old gateway stores `"NaN"` as text, and refuses the other exact forms with exit 1 (seen by hand).
- Runs: 2 of 2. Control (the upgraded gateway): holds.
- Cause: `ExportCommand.run` sends `exact=true`, which 0.4.0 ignores, and nothing in the answer confirms it.
- Fix: ask under a path that 0.4.0 lacks, as `/admin/deletes/dry-run` does, or require a header of the answer that confirms `exact`.
- Same mistake: `import` (above), and by reading `restore --match`, if it writes the same lines.

# Open: `known_split_unreadable_in_store_outage`

No fix has been tried. [Its script](../testing/known-bugs/scripts/known_split_unreadable_in_store_outage.py) shows it, and the finder's note follows.

- Kind: reads fail for the length of an outage
- Trigger: the store fails just after a split has stored its sealed manifest.
- Expected: reads of buffered and cached points go on, as in the control.
- Got: writes get 204, but reads get 503 for all 30 s or more, with a misleading cause ("does not lead it").
- Runs: showed in 2 of 2; the control held in 1 of 1. Commit 835166c9.
- Cause: Inheritance: children answer only after step 5, which needs the store (docs/splitting.md; not traced).
- A fix would have to: serve the children from the parent's data on the same node meanwhile.
- Same mistake elsewhere: not looked for.

Admitted in the journal or the manual, and shown on real processes by an independent test. Run again apart from its finder, at 835166c9: it showed in 1 of 1, and its control held in 1 of 1. It takes about 67 s.

# Open: `pending_delete_fails_listings`

Found by an independent test. No fix has been tried. [Its script](../testing/known-bugs/scripts/pending_delete_fails_listings.py) shows it, and the finder's note follows.

- Kind: reads refused after plain use. Beside `deleted_text_fails_listings`, with no long text.
- Promise: docs/querying.md (listings); D6.
- Trigger: 2 regions, 80 daily files each, 12,000 meters, `--small`. One delete by a regular expression of the older points of a tenth of the meters.
- Expected: 200, as before the delete. Got: 422 "needs more than its 21 MiB" for `/api/v1/label/__name__/values` (7 names) and `/api/v1/labels`. `series` and `label/m/values` still work.
- Runs: 1 of 1, 1 of 1 in a draft, and with 40 files at `--scan-memory 6MiB` (names only); the control held in 1 of 1.
- Cause (by reading, not proved): `VanishedLabels.find` opens scans and reservations on the query's guard for each file, and I saw nothing release them, so the charge grows with the number of files.
- 0.5.0 has it too, as has the parent of 3a7c6f07. Neither that nor f52457d3 brought it.

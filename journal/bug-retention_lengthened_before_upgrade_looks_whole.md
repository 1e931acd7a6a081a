# Open: `retention_lengthened_before_upgrade_looks_whole`

Found by an independent test. No fix has been tried. [Its script](../testing/known-bugs/scripts/retention_lengthened_before_upgrade_looks_whole.py) shows it, and the finder's note follows.

- Kind: wrong answer
- Promise: no partial answers
- Trigger: retention is lengthened past its grace under 0.5.0; then upgrade and finalize
- Expected: a sum of 0 or 200, or a warning
- Got: 100, no warning
- Runs: 2 of 2 (and a draft), 18-35 s; control held 1 of 1
- Cause: 0.5.0 records no lapse (inferred); may be beyond a fix
- 0.5.0: it is what known_longer_retention_shows_gaps leaves behind

# Open: `retention_lengthened_before_finalize_shows_gaps`

It was admitted or suspected, and shown on real processes by an independent test. No fix has been tried. [Its script](../testing/known-bugs/scripts/retention_lengthened_before_finalize_shows_gaps.py) says:

Retention that is lengthened past its grace before `upgrade --finalize` shows leftovers of expired data, so sums over that time are short.

Promised (docs/removing.md): a period that is lengthened later "brings back nothing that was past its grace"; no partial answers.
Happens: a file that had wholly expired is gone, and one that also holds a recent point is not. Both held points of the same hour.
The half that is left shows, with a warning, and still does after the finalize. Every node runs the new release. The control finalizes first.

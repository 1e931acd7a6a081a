# Open: `delete_before_finalize_audited_in_clear`

It was admitted or suspected, and shown on real processes by an independent test. No fix has been tried. [Its script](../testing/known-bugs/scripts/delete_before_finalize_audited_in_clear.py) says:

The audit keeps for good, in clear, the regular expression of a delete that was made before `upgrade --finalize`.

Promised: after a purge no object has the erased label, and the audit holds no erased label in clear.
Happens: every node runs the new release. The name outlasts the finalize and the purge, in the store and in the audit's answer.
The control finalizes before the delete.

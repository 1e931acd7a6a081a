# A split in a store outage leaves its range unreadable

**Open.** Admitted in the manual, and shown on real processes by an independent test: [its script](../../testing/known-bugs/scripts/known_split_unreadable_in_store_outage.py). If the store fails just after a split's seal,
writes go on, and reads of the range get 503 until the store is back. Nothing is lost, and the wait ends by itself. No fix was built.

**Cause.** A child applies nothing until its parent's last manifest has become its first, since that has the resend marks. Both manifests need the store. The parent cannot answer, as it lacks the children's writes.

**What would end it.** A child on its parent's node could borrow the parent's buffers and marks, filtered to its half. That is a second way to inherit, in the code where a mistake shows a write twice, for a window of about one flush.
The seal cannot be undone, since the children may have acknowledged writes.

# A restart of all gateways renewed the limit on new series

Admitted in the manual, and shown on real processes by an independent test: 270 series were stored under a limit of 100 an hour.

**Cause.** The count lived only in the gateways' memory.

**Fix** (a42b0776). A gateway writes the counts to `cluster/usage` whenever it has charged a token a hundredth of its limit, and reads them as it starts. The wall clock says how much has lapsed since.

**Not chosen.** Starting with no allowance would give 400 to sound senders after each restart. A timer would miss an hour's worth that came in one write. Raising the count as soon as it is read
would leave it standing for good if the limit had been lifted, and owed for days if it had been lowered, so it waits until a limit is known, and is cut to it.

**Test.** Two cases of `SeriesLimitTest`, seen to fail without the fix.

**Cost.** A new format, and about a hundred puts an hour for a token that uses its whole limit. Each restart can still forget a hundredth, and the count is not applied until the store has answered.

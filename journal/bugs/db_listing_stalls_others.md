# One db's listings of deletes shut out the others

Found by an independent test of the fix for [audit_listings_end_gateway](audit_listings_end_gateway.md), which caused it. No release has it.

**How it showed.** One db's token kept 80 listings of its deletes open. Every other db's listing got 503 at once.

**Cause.** All dbs shared one queue of 64 for reading the audit.

**Fix.** Each db has its own queue, and only the head of each waits for the turn. So a busy db costs another one read. The audit still has one such reader at a time.

**Test.** `AuditTurnsTest`.

**Cost.** Up to 64 requests wait for each db, and not in all. One can wait a minute in its db's queue and another for the turn.

**Not chosen.** Remembering each purged delete's db would spare the reads, but is a cache that decides what a token may see.

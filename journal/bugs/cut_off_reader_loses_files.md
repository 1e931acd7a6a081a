# Open: an export breaks off if its node cannot reach a new leader just after a purge

Since 0.9.0 [a purge waits out the doubt](../uploads-in-doubt.md), and nothing looks for late uploads afterwards.

It is what the fix for [a failover after a purge](failover_after_purge_breaks_export.md) left. No release has it. The script `cut_off_reader_loses_files` shows it on real processes.

**How it shows.** A region has had a purge. It moves during a slow export, and is merged. Its leader dies, and for 15 s the export's node cannot reach the next, which deletes the three files that the export reads.

**It is no wrong answer.** The scan fails on the missing file, and the gateway breaks the connection. The script checks that a short export does not look complete.

**Why it stays.** The new leader cannot tell those files from late uploads that hold erased points, unless their reader tells it. To wait longer keeps an erased customer in the store for longer. No fix was tried.

**Left to try.** Manifests could list the replaced files that are kept for readers.

**Wrong guess.** A first script paused the export's node. That breaks the export by itself, since the gateway gives up a node that does not answer.

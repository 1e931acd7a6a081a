# One damaged file stopped a region's merges and every purge

- **Found by:** An independent test of files and reads.
- **How it showed:** After one changed bit, 81 flushes left 81 files, and a purge that needed nothing of that file never ended and gave no cause.
- **Cause:** The planner chose the same merge each time, and nothing remembered that it had failed.
- **Fix:** a8b7ee76. A region's leader remembers for an hour which files it found damaged or missing, and plans merges and the rewrites after a split on either side of them. A purge that has to read one goes on trying, and names it in `waiting_for`.
- **Test:** `DamagedFileTest`. Seen to fail without the fix.
- **Cost:** Files on the two sides of a damaged one are not merged with each other.

`/admin/problems` does not list the file. A purge that needs it still holds up later ones, since purges end in order.

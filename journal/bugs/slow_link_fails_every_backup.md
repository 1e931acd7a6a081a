# A slow link failed every backup

Found by an independent test of the operator's tools.

- **It showed** as backups that each failed with no file copied, when twelve uploads shared 1 MB/s.
- **Cause, fix, cost and test** are those of [parallel_uploads_all_time_out](parallel_uploads_all_time_out.md). The first backup now succeeds, and the link carries 96 MB for 96 MB of files.
- An independent check ran the script once more, and it held. [Its other trials](../one-window.md#an-independent-check) were of the window.

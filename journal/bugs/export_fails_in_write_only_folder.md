# An export failed in a folder that could not be listed, and with a long name

**Found by.** An independent test of the commands against 0.5.0, which has neither fault.

**How it showed.** `export -o` into a folder of mode 1733 wrote the whole file and exited with 1. It also failed for a name of 245 bytes.

**Cause.** Both came with [synced exports](export_file_not_synced.md). `WholeFile` opens the folder for reading, to sync it, and its draft's suffix has 14 bytes where 0.5.0's had 5.

**Fix** (cbbdc1ef). If the folder may not be opened, the file is synced once more after the rename. Any other failure of the folder's sync still fails the export. A draft takes only the first 60 characters of the name.

**Tests.** `WholeFileTest`, whose two cases fail without the fix. The script that showed it holds, with and without its control.

**Cost and what is left.** In such a folder the content is synced before the file has its name, but only the file system's journal makes the name last. That was not tested with a loss of power.
A third fault of the same change is [open](export_fails_through_link_into_closed_folder.md).

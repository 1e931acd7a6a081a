# An export through a link made a private file readable

Found by an independent test of [the fix that brought it](export_file_not_synced.md), 16d425b9. For a plain name, 0.5.0 did the same.

**Cause.** The link's target used to be written in place, and was now replaced by a draft with the default mode.

**Fix** (3b720dfe). A draft takes the mode of the file that it will replace, before any data is written. It does not take the owner.

**Test.** `CommandFilesTest.anExportThroughALinkReplacesItsTargetOnlyWhenWhole`, whose new assertion fails without the fix.

**Cost.** None.

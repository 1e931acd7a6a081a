# `export -o /dev/stdout >> file` emptied the file

A lead from the testing of the commands, confirmed by the test below.

**Cause.** The name was opened anew, and truncated, though the shell had opened the file to append.

**Fix** (2b9c3ed1). Standard output by name is written through the descriptor itself. Other descriptors are opened to append.

**Test.** `ArgumentsTest.anExportToADescriptorKeepsWhatItsFileHolds`, which fails without the fix.

**Cost.** None.

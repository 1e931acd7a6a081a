# Another file's block in `floors-0` ended a log node

Found by an independent test of the log and the write path.

**How it showed.** The first block of an index file lay at the start of `floors-0`, as after a misdirected write. The node exited at every start.

**Cause.** The checksum held, and the decoder's refusal of an unknown version also covered another format's name.

**Fix** (0d204a7a). A header that names a format which does not belong in that kind of file is damage, in floors, index, side and copy files, at a start and in the scrub. A later version of the right format is still refused.

**Test.** `DiskContentsTest`, in both directions. Both failed without the fix.

**Cost.** None.

**Later.** The header of an older index file still passed. From format level 4 its checksum is mixed with the file's generation, so it is damage in any other. `DiskContentsTest` failed without that.

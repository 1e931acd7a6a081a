# Founders that die between the placing and the opening of a split's children stop flushes

Open. **Found by** an independent test of [3dc3161d](status_calls_used_topic_unborn.md).

**How it shows.** Two founders of a new topic die after a split's children were placed, and before they were opened. The parent serves every write and read, but `POST /admin/flush` gets no answer,
and `status` says that the topic's writes and reads are blocked. The wrong status came with that commit, and the flush hung before it too. Backups begin with such a flush, and were not tried.

**Cause.** `Views.inUse` and `Views.strandedChildren` go by placement, which comes before the parent's seal.

**Why it stays.** A placement is all that a new controller knows of such children, and they may hold acknowledged writes. A flush that wrongly left them out would make a backup without those writes, whereas starting the founders ends the wait.

**Not tried.** Letting a flush leave out the children whose parent's leader answers, after the flush began, that it is not sealed. That needs a new message.

**Test.** The script of this name.

# A reader that failed while it loaded rows left the buffer in use

**Found by** a review of the design. No input is known to cause it.

**Cause.** Readers load waiting rows into the buffer that all share. On a worker an exception fails only its job, so the next reader loaded the same rows again, into a table that had half of them.

**Fix.** Any failure in a load throws `Invariant.HalfChanged`, an error that ends the node from any thread, and so does each later load. The log rebuilds the buffer. The loop would have ended the node in the same load.

**Weighed, and not built.** Making every broken invariant an error. The other checks that workers reach come before any change, or guard a job's own data, such as one file's keys. A damaged file or one query could then end each node in turn.

**Tried and undone.** A check that a query releases only what it has reserved. Some releases run on a gateway's loop, so a slip in one query's account would end the gateway. In the unit tests it found only a test's own client, which does not charge again what it takes back.

**Test.** `BrokenLoadTest`.

# Short pauses under a storm of connections refuse every fresh write

Superseded by [one rule for the age of a request](../age-of-a-request.md).

Open. **Found by** an independent test of [a72733c7](backlog_after_pause_undoes_correction.md), which caused it. That fix stays, since the old bug lost data and this one loses none.

**How it shows.** A gateway shares a core with 4 or 12 busy processes, a crowd connects anew for each write, and the gateway stops for 1.2 s in every 3.7 s. Kept-alive writers
get 503 for 37 to 41 s of 44 s. Before that commit the longest time with no write stored was 1.9 s. With no crowd, or at most 2 busy processes, it is 1.4 s.
One pause of 4 s in the same storm refused writes and a delete for over 14 s, against 1 s before.

**Cause** (by reading). `CatchUp` keeps one time for the whole server. With a full accept queue a sweep takes 4,097 accepts, and so spans several pauses, which add up to over 3 s.
The next sweep begins at once. `PausedBytes` gives that time also to connections that have been read empty since the last pause.

**Not built.** A time for each connection: bytes that came after a read that emptied the socket waited through no pause before that read. New connections would still be refused.

**Test.** The script of this name.

# Open: a replica's backlog undoes a correction

**Found by** an independent check of clients' records. Both replicas had the same timestamps.

**Two histories.** a writes a time, a point with no label replaces it, and b writes it. Either b is late, and the correction should stay; or the pair is sending a newer value, b first, which [must show](pair_correction_never_shows.md).

**Set aside on paper.** The correction could stand until every replica that it corrected has written again. But a flush voids it without seeing older files, so files would have to keep the order of writes, which is a new format. Nothing was built.

"""While the store is down, only reads of uncached files fail, and closed regions stay readable (docs/promises.md, docs/storage.md).

Writes of new series take more memory than they were admitted for. Those past the budget are acknowledged but stay in the log until a flush makes room.
Every read of their region waits for them, and fails for as long as the outage lasts.

--control: the writes fit the buffer.
"""
import os
from concurrent.futures import ThreadPoolExecutor
from lib import CONTROL, Cluster, ms, verdict

c = Cluster(n=(3, 1, 1, 1), regions=1, opts=dict(s='--write-buffer 8MiB'))
assert c.write(f'meter kw=1 {ms()}')[0] == 204
os.rename(c.store, c.store + '.away')
fields = ','.join(f'f{i}=1' for i in range(10))
write = lambda n: c.write('\n'.join(f'm{n},id={i} {fields} {ms()}' for i in range(100 if CONTROL else 100_000)))[0]
got = list(ThreadPoolExecutor(4).map(write, range(4)))
status, found = c.export('meter_kw')
verdict(status != 200, f'the writes got {got}, and a read of a buffered point got {status}: {found}')

"""While every upload takes 1.5 s, a region that is written to steadily cannot be split.

Promised (docs/splitting.md): a split finishes while the store works; (docs/storage.md) it only waits for the uploads. The control's store is quick.
"""
import os, time
from lib import CONTROL, Cluster, bg, ms, until, verdict

c = Cluster(n=(3, 2, 1, 1), regions=1, s3=True, opts={'s': '--write-buffer 8MiB', 'c': '--auto-split off --balance off'})


def write():
    while True:
        c.write(''.join(f'm,k={k} v="{os.urandom(500).hex()}" {ms()}\n' for k in range(100)))
        time.sleep(.05)


c.proxy.rule = lambda method, path: time.sleep(1.5) if method == 'PUT' and not CONTROL else None
bg(write)
time.sleep(8)
began = time.monotonic()
split = bg(c.run, 'split', '0', '--url', c.url())
done = until(lambda: (found := c.regions()) and len(found) == 2 and all(r['state'] == 'active' for r in found), 60, .5)
verdict(not done, f'after {time.monotonic() - began:.0f} s the regions are {[(r["id"], r["state"], r["reason"]) for r in c.regions()]}; the command says {split.result}')

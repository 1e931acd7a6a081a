"""The store and all log directories go back to one moment; gateways' directories "hold only a cache" (fault model, P7).

The snapshot is of a running cluster, frozen for the copy. The gateway keeps its directory, whose `witness` now stops the topic, and it stays stopped
once that directory is emptied. 0.7.0 serves. --control empties the directory before the first start.
"""
import os, shutil, subprocess, time
from lib import CONTROL, Cluster, ms, until, verdict

c = Cluster(n=(3, 1, 1, 1), regions=1)
now, parts = ms(), ['store', 'l1', 'l2', 'l3']
assert until(lambda: c.write(f'm v=1 {now}')[0] == 204)
time.sleep(3)
for id in c.ids:
    c.pause(id)
for part in parts:
    subprocess.run(['cp', '-a', f'{c.dir}/{part}', f'{c.dir}/{part}.copy'], check=True)
for id in c.ids:
    c.resume(id)
assert until(lambda: c.write(f'm v=2 {now + 1}')[0] == 204)
c.down()
for part in parts:
    shutil.rmtree(f'{c.dir}/{part}')
    os.rename(f'{c.dir}/{part}.copy', f'{c.dir}/{part}')


def serves():
    for id in c.ids:
        c.start(id)
    taken = until(lambda: c.write(f'm v=3 {now + 2}', timeout=5)[0] == 204, 25)
    assert all(map(c.alive, c.ids))
    c.down()
    return bool(taken)


if CONTROL:
    shutil.rmtree(c.dir + '/g1')
first = serves()
shutil.rmtree(c.dir + '/g1')
second = serves()
verdict(not second, f'takes writes at the first start: {first}; with an emptied gateway directory: {second}')

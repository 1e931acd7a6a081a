"""The volume of a directory store is away for a while, and a node is started meanwhile.

Promised: store outages, crashes and restarts are tolerated, and an acknowledged write survives them (P1, P6, P7).
DirectoryStore says: "If the directory goes missing, as an unmounted volume does, every call fails: it never passes for
an empty store."

What happens: running nodes tell the volume from its bare mount point only by the folder `.staging`. Every process that
opens the store makes that folder, even one that then exits with "holds no cluster". So after one node's restart the
others take the mount point for their store, flush into it, and commit that. When the volume is back it hides those
files, and the acknowledged points are unreadable.

The volume is played by renaming the directory and leaving an empty one in its place, which is what unmounting shows.
--control has the same outage, and restarts the gateway only after it.
"""
import os
from lib import CONTROL, Cluster, ms, until, verdict

c = Cluster(n=(3, 2, 1, 2))
now = ms() - 3600_000


def write(batch):
    assert c.write('\n'.join(f'm,meter=m{i} v={batch} {now + batch}' for i in range(40)))[0] == 204


write(0)
assert c.post('/admin/flush')[0] == 200
write(1)

os.rename(c.store, c.dir + '/volume')  # unmounted
os.mkdir(c.store)
c.kill('g2')
if not CONTROL:
    c.start('g2')  # as systemd does
    until(lambda: not c.alive('g2'), 20)
    print('g2:', c.log('g2').strip().splitlines()[-1])
print('a flush during the outage:', c.post('/admin/flush', timeout=25))
strays = [f for _, _, files in os.walk(c.store) for f in files if f.endswith('.data')]
print(len(strays), 'data files were put into the bare mount point')
os.rename(c.store, c.dir + '/hidden')  # mounted again
os.rename(c.dir + '/volume', c.store)

c.kill('s1', 's2')  # the loss shows once the regions are opened again
for id in c.ids:
    if not c.alive(id):
        c.start(id)
answer = [None]


def whole():
    answer[0] = c.export('m_v')
    return answer[0][0] == 200 and sum(map(len, answer[0][1].values())) == 80


if until(whole, 40, 1):
    verdict(False, 'all 80 acknowledged points are there')
status, found = answer[0]
print(*[line for line in c.log('s1').splitlines() + c.log('s2').splitlines() if 'manifest' in line][-1:])
verdict(True, f'with the volume back, the export gives {status}: ' + (f'{sum(map(len, found.values()))} of 80 points' if status == 200 else found[:300]))

"""A forced recovery drops a moved region's unflushed writes if the survivor's damage is in the checkpoint of its last delete.

Promised (O6, docs/runbook.md): force-recovery keeps "all that the survivors hold".
A region flushes, finishes a delete, moves and takes 20 more writes. Two log disks are lost, and the survivor has one bad byte in the delete's checkpoint.
The control has it in an earlier write.
"""
import glob, os, shutil, time
from lib import CONTROL, Cluster, ms, until, verdict

c = Cluster(n=(3, 2, 1, 1), regions=1)
now = ms()
assert c.write(f'text v="DAMAGE-HERE" {now}')[0] == 204
time.sleep(.5)
assert c.write(f'gone v=1 {now}')[0] == 204 and c.post('/admin/flush')[0] == 200
assert c.delete('gone_v')[0] == 204
time.sleep(.5)
assert c.post('/admin/regions/0/move')[0] == 200
for step in range(20):
    assert c.write(f'm v={step} {now + step}')[0] == 204
time.sleep(2)
assert until(lambda: len(c.get('/admin/topics')[0]['in_sync']) == 3)
c.down()
newest = max(glob.glob(c.store + '/manifests/0/0/*.manifest'), key=lambda path: int(os.path.basename(path).split('-')[2]))
sound = b'DAMAGE-HERE' if CONTROL else os.path.relpath(newest, c.store).encode()
[path] = [path for path in glob.glob(c.dir + '/l3/data/journal-*') if sound in open(path, 'rb').read()]
content = open(path, 'rb').read()
open(path, 'r+b').write(content.replace(sound, b'_' + sound[1:]))
for id in 'l1', 'l2', 's1', 's2':
    shutil.rmtree(f'{c.dir}/{id}')
code, said = c.run('force-recovery', '--store', c.store, '--all-topics', '--accept-data-loss')
assert code == 0, said
c.up()
kept = sum(map(len, until(lambda: (found := c.export('m_v'))[0] == 200 and found)[1].values()))
assert c.export('gone_v') == (200, {})
verdict(kept != 20, f'{kept} of 20 acknowledged points are left, and none of them was in the damaged entry')

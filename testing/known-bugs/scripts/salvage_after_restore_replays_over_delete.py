"""A salvage replays one history's entries over another's purged delete, if the region has not flushed since a restore.

Promised (docs/log.md, docs/removing.md): a forced log replays nothing over a manifest with a finished delete that it lacks, and a purged delete is for good.
A cluster is restored from a backup. A region's leader is paused, and the region fails over and takes a write. Every log disk then goes back to before that, unnoticed, and the leader wakes up.
The series is deleted and purged. Then the latest disk of one log node is put back, with one bad byte in the controller's claim, and forced on.
The control flushes after the restore, so that the log's checkpoint has an origin.
"""
import glob, os, shutil, time
from lib import CONTROL, DATA, Cluster, ms, until, verdict

logs = ['l1', 'l2', 'l3']
c = Cluster(n=(3, 2, 1, 1), regions=1)
now = ms()


def copy(source, target):
    for id in logs:
        shutil.rmtree(f'{c.dir}/{id}{target}', ignore_errors=True)
        shutil.copytree(f'{c.dir}/{id}{source}', f'{c.dir}/{id}{target}')


def start(ids):
    for id in ids:
        c.start(id)


assert c.write(f'early v=1 {now}')[0] == 204 and c.post('/admin/flush')[0] == 200
assert c.run('backup', '--url', c.url(), '--to', DATA + '/backups')[0] == 0
c.down()
code, said = c.run('restore', '--from', DATA + '/backups', '--store', DATA + '/restored')
assert code == 0, said
c = Cluster('r', n=(3, 2, 1, 1), store=DATA + '/restored')
if CONTROL:
    assert c.write(f'early v=2 {now + 1}')[0] == 204 and c.post('/admin/flush')[0] == 200
assert c.write(f'gone,customer=alice v=1 {now}\nkept v=1 {now}')[0] == 204
assert until(lambda: len(c.get('/admin/topics')[0]['in_sync']) == 3)
time.sleep(1)
leader, epoch = c.regions()[0]['leader'], c.regions()[0]['epoch']
others = [id for id in c.ids if id != leader]
c.pause(leader)
c.kill(*others)
copy('', '.old')
start(others)
assert until(lambda: (found := c.regions()) and found[0]['leader'] not in (leader, None) and found[0]['state'] == 'active')
assert until(lambda: c.write(f'gone,customer=alice v=2 {now + 1}')[0] == 204)
assert until(lambda: len(c.get('/admin/topics')[0]['in_sync']) == 3)
time.sleep(1)
c.kill(*others)
copy('', '.latest')

copy('.old', '')
for note in glob.glob(c.store + '/log/progress/*'):  # as if the leader's next note had not been due yet
    os.remove(note)
c.resume(leader)
start(logs + ['c1', 'g1'])
assert until(lambda: c.export('gone_v') == (200, {'__name__=gone_v,customer=alice': {now: 1}}))
c.up()
assert c.delete('gone_v')[0] == 204
assert c.post('/api/v1/admin/tsdb/clean_tombstones', timeout=100)[0] == 204
assert c.export('gone_v') == (200, {})
assert c.regions()[0]['epoch'] == epoch
c.down()

copy('.latest', '')
path = max(glob.glob(c.dir + '/l3/data/journal-*'), key=lambda path: int(path.split('-')[-1]))
content = open(path, 'rb').read()
open(path, 'r+b').write(content.replace(b'\x02c1', b'\x02_1', 1))
for id in 'l1', 'l2', 's1', 's2':
    shutil.rmtree(f'{c.dir}/{id}')
code, said = c.run('force-recovery', '--store', c.store, '--all-topics', '--accept-data-loss')
assert code == 0, said
c.up()
assert until(lambda: c.export('kept_v') == (200, {'__name__=kept_v': {now: 1}}))
assert 'keeps the writes behind it' in c.log('l3')
status, back = c.export('gone_v')
assert status == 200
verdict(back, f'the series was deleted after its last write, and the export gives {back}')

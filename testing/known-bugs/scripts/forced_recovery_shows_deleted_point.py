"""A deleted point never shows again, and a forced recovery replays nothing over a manifest of another history.

This is forced_recovery_replays_other_history, but the region moved twice in the history that was rolled back. The cluster then serves from the
old disks, and finishes a delete. The latest disks are put back and forced on, and their entries are replayed after that delete.
--control leaves out the moves.
"""
import glob, os, shutil
from lib import CONTROL, Cluster, ms, until, verdict

logs = ['l1', 'l2', 'l3']
c = Cluster(n=(3, 2, 1, 1), regions=1)
now = ms()


def copy(source, target):
    for id in logs:
        shutil.rmtree(f'{c.dir}/{id}{target}', ignore_errors=True)
        shutil.copytree(f'{c.dir}/{id}{source}', f'{c.dir}/{id}{target}')


assert c.write(f'a v=0 {now}')[0] == 204 and c.post('/admin/flush')[0] == 200
c.down()
copy('', '.old')
c.up()
assert until(lambda: c.write(f'gone v=1 {now}')[0] == 204)
for _ in range(0 if CONTROL else 2):
    assert until(lambda: c.post('/admin/regions/0/move')[0] == 200)
c.down()
copy('', '.latest')
copy('.old', '')
for note in glob.glob(c.store + '/log/progress/*'):  # as if the leader's next note had not been due yet
    os.remove(note)
c.up()
assert until(lambda: c.delete('gone_v')[0] == 204)
c.down()
copy('.latest', '')
code, said = c.run('force-recovery', '--store', c.store, '--all-topics', '--accept-data-loss')
assert code == 0, said
for id in 's1', 's2':
    shutil.rmtree(f'{c.dir}/{id}')
c.up()
shown = until(lambda: (found := c.export('gone_v'))[0] == 200 and found)[1]
verdict(shown != {}, f'a point was acknowledged and then deleted; the export gives {shown}')

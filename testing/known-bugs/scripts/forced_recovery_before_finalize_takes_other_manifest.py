"""Before `upgrade --finalize`, a forced recovery after an unnoticed rollback replays one history's entries over another's manifest, and undoes a flushed write.

Promised (P7, docs/runbook.md): what is flushed survives a forced recovery, and a manifest's position counts only in its own history.
The cluster was formatted by 0.5.0, and every node runs the new release. Every log disk goes back by a few writes and a restart, of which the store has no trace.
The cluster serves, overwrites one of those points and flushes. It does so twice, since one flush would give forced_recovery_takes_lower_epochs_manifest.
Then the latest disks are put back, and forced on. The control finalizes first.
"""
import glob, os, shutil
from lib import BIN, CONTROL, Cluster, ms, until, verdict

logs = ['l1', 'l2', 'l3']
c = Cluster(n=(3, 1, 1, 1), regions=1, bin=os.environ['SKERRY_LAST_BIN'])
c.down()
c.bin = BIN
c.up()
if CONTROL:
    assert until(lambda: c.post('/admin/upgrade/finalize')[0] == 200, 20) and c.get('/admin/upgrade')['state'] == 'finalized'
now = ms()


def copy(source, target):
    for id in logs:
        shutil.rmtree(f'{c.dir}/{id}{target}', ignore_errors=True)
        shutil.copytree(f'{c.dir}/{id}{source}', f'{c.dir}/{id}{target}')


assert until(lambda: c.write(f'a v=0 {now}')[0] == 204) and c.post('/admin/flush')[0] == 200
c.down()
copy('', '.old')
c.up()
for _ in range(2):
    assert until(lambda: c.write(f'a v=1 {now + 1}')[0] == 204)
c.down()  # the later entries then define their own series, and can be read without these
c.up()
for line in 'b v=2', 'c v=3', 'd v=4', 'a v=5':
    assert until(lambda: c.write(f'{line} {now + 1}')[0] == 204)
c.down()
copy('', '.latest')
copy('.old', '')
for note in glob.glob(c.store + '/log/progress/*'):  # as if the leader's next note had not been due yet
    os.remove(note)
c.up()
for _ in range(2):
    assert until(lambda: c.write(f'a v=9 {now + 1}')[0] == 204) and c.post('/admin/flush')[0] == 200
c.down()
copy('.latest', '')
code, said = c.run('force-recovery', '--store', c.store, '--all-topics', '--accept-data-loss')
assert code == 0, said
shutil.rmtree(c.dir + '/s1')
for id in c.ids:
    c.start(id)
answer = until(lambda: (found := c.export('{__name__=~".+"}'))[0] == 200 and found[1], 40, .5)
right = {'__name__=a_v': {now: 0, now + 1: 9}, '__name__=b_v': {now + 1: 2}, '__name__=c_v': {now + 1: 3}, '__name__=d_v': {now + 1: 4}}
verdict(not answer or '__name__=a_v' not in answer or any(right.get(name) != points for name, points in answer.items()),
        f'9 was flushed last; the export gives {answer}, and the storage node {"runs" if c.alive("s1") else "has died"}')

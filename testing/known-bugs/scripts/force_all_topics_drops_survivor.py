"""`force-recovery` "keeps all that was flushed and all that the survivors hold".

l3 is away for a few seconds, and so is demoted. Then the disks of l1 and l2 are lost. l3's disk is sound and holds every
acknowledged write. The operator follows the runbook and names l3 among the survivors, with --all-topics. The command exits 0
but leaves l3 out, because it is not a voter. l3 then deletes its copy, the only one, and every unflushed write is lost.

--control: the three stop together, so l3 is still a voter. The same commands then keep everything.
"""
import shutil, time
from lib import CONTROL, Cluster, ms, until, verdict

c = Cluster(n=(3, 1, 1, 1))
t = ms() - 3600_000
for i in range(50):
    assert c.write(''.join(f'm,site=s{s} v={i} {t + i}\n' for s in range(8)))[0] == 204
time.sleep(2)

if not CONTROL:
    c.kill('l3')
    time.sleep(8)
c.down()
for id in 'l1', 'l2', 's1':
    shutil.rmtree(f'{c.dir}/{id}')

force = lambda survivors: c.run('force-recovery', '--store', c.store, '--all-topics', '--survivors', survivors, '--accept-data-loss')
done = force('l3')
print('--survivors l3:', done)
if done[0] != 0:
    # It asks for "a survivor, if only on an empty directory: one of l1, l2".
    done = force('l1,l3')
    print('--survivors l1,l3:', done)
assert done[0] == 0, done

c.up()
status, series = until(lambda: (got := c.export('m_v'))[0] == 200 and got, 60, .5)
points = sum(map(len, series.values()))
print([line for line in c.log('l3').splitlines() if 'dropping' in line])
verdict(points != 400, f'{points} of the 400 acknowledged points that the named survivor l3 held are left')

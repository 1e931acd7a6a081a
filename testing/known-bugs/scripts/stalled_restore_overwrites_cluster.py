"""A restore that stalled, and wakes after its repeat, overwrites the settings of the cluster that now runs there.

Promised: `restore` "can be run again if it is interrupted" and makes a cluster only "in an empty store" (docs/backup.md).
Pausing any process never costs a right answer, and acknowledged writes stay (P1, P6, P7).

What happens: restore looks once, as it begins, whether the target is empty. The first run is paused while it copies
(Ctrl-Z, a suspended machine, a hung link). The operator runs it again and starts the cluster, which takes writes and splits
a region. Then the first run goes on. Only at its last step does it say "another cluster was made in the target
meanwhile". By then it has replaced the live settings with the backup's, so the split is forgotten, and with it the new
regions' points.

--control kills the first run in place of waking it.
"""
import signal, threading, time
from lib import BIN, CONTROL, Cluster, DATA, ms, spawn, until, verdict

c = Cluster(s3=True)
backups, target, now = DATA + '/backups', 's3://bucket/new', ms() - 3600_000


def write(cluster, batch):
    assert cluster.write('\n'.join(f'm,meter=m{i} v={batch} {now + batch}' for i in range(40)))[0] == 204


write(c, 0)
assert c.run('backup', '--url', c.url(), '--to', backups)[0] == 0
c.down()

restore = ['restore', '--from', backups, '--store', target, *c.s3]
copying = threading.Event()
c.proxy.rule = lambda method, path: (copying.set(), time.sleep(.5))[1] if method == 'PUT' and path.endswith('.data') else None
first = spawn([BIN, *restore], DATA + '/first.log')
assert copying.wait(60)
first.send_signal(signal.SIGSTOP)
c.proxy.rule = lambda method, path: None

done = c.run(*restore)
if done[0] != 0:
    verdict(False, 'the second restore is refused: ' + done[1])
new = Cluster('new', 9600, store=target, start=False)
new.s3 = c.s3
new.up()
write(new, 1)
assert new.post('/admin/regions/1/split')[0] == 200
write(new, 2)
assert new.post('/admin/flush')[0] == 200
before = new.export('m_v')
assert sum(map(len, before[1].values())) == 120

first.send_signal(signal.SIGKILL if CONTROL else signal.SIGCONT)
first.wait()
print('the first restore:', first.returncode, open(DATA + '/first.log').read().strip().splitlines()[-1:])
time.sleep(15)  # the controller reads the settings every 10 s


def count(cluster):
    status, found = cluster.export('m_v')
    return f'{sum(map(len, found.values()))} points' if status == 200 else f'{status} {found[:150].strip()}'


running = count(new)
print('nodes that ended:', {id: new.log(id).strip().splitlines()[-1][:200] for id in new.ids if not new.alive(id)})
new.down()
for id in new.ids:
    new.start(id)
until(lambda: all(map(new.ready, new.ids)) and new.export('m_v') == before, 30, 1)
restarted = count(new)
verdict((running, restarted) != ('120 points',) * 2, f'of 120 acknowledged points the export gives {running}, and after a restart {restarted}')

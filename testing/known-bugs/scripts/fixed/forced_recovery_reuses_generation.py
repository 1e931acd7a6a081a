"""A gateway that restarts without the store gets a generation that no earlier process had, even after a forced recovery.

The gateway restarts in one outage. The log's disks then go back to before that, and are forced as the runbook says.
A second outage begins before the next process has its generation, so the gateway is restarted once more.
--control leaves out the rollback.
"""
import shutil, time
from lib import CONTROL, Cluster, ms, until, verdict

LOGS = 'l1', 'l2', 'l3'
c = Cluster(n=(3, 1, 1, 1), regions=1, s3=True, opts=dict(s='--flush-age 2s'))
start, acknowledged = ms() - 600_000, set()


def write(count):
    for _ in range(count):
        at = start + len(acknowledged)
        assert until(lambda: c.write(f'm v=1 {at}')[0] == 204), 'writes are refused'
        acknowledged.add(at)


def restart_in_outage(writes, may_wait):
    time.sleep(3)  # A node notes its peers once a second.
    starts = c.log('g1').count('has this start on record')
    c.proxy.rule = lambda method, path: 503
    c.kill('g1')
    c.start('g1')
    assert until(lambda: c.ready('g1'), 20 if may_wait else 60) or may_wait, c.log('g1')
    c.proxy.rule = lambda method, path: None
    assert until(lambda: c.log('g1').count('has this start on record') > starts)
    write(writes)
    # /admin/flush would store the controller's state too.
    assert until(lambda: c.regions()[0]['buffer_bytes'] == 0), c.regions()
    time.sleep(8)


write(1)
assert c.post('/admin/flush')[0] == 200
for id in LOGS:
    c.pause(id)
for id in LOGS:
    shutil.copytree(f'{c.dir}/{id}/data', f'{c.dir}/{id}.old')
for id in LOGS:
    c.resume(id)
restart_in_outage(20, False)
if not CONTROL:
    c.reboot(*c.ids)
    shutil.rmtree(c.dir + '/s1')
    for id in LOGS:
        shutil.rmtree(f'{c.dir}/{id}/data')
        shutil.move(f'{c.dir}/{id}.old', f'{c.dir}/{id}/data')
    done = c.run('force-recovery', '--store', c.store, *c.s3, '--all-topics', '--accept-data-loss')
    assert done[0] == 0, done
    c.proxy.rule = lambda method, path: 503 if '/generations/' in path else None
    for id in c.ids:
        c.start(id)
    assert until(lambda: 'cannot reserve a generation' in c.log('c1') and c.ready('s1')), c.log('l1')
restart_in_outage(5, not CONTROL)
found = {at for points in c.export('m_v')[1].values() for at in points}
verdict(acknowledged - found, f'{len(acknowledged - found)} of {len(acknowledged)} acknowledged points are missing')

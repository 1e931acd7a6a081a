"""A later write to the same series and time replaces the earlier one, and reads show every acknowledged write (docs/promises.md).

A pair's point is deleted by mistake and put back with `restore --match`, which writes it with no replica's mark. Both replicas then
send a corrected value for that time, and get 204. An unmarked point always wins, whatever its age, so no read ever shows the correction.
An import does the same, and so does every point that 0.5.0 stored (--upgrade, with SKERRY_LAST_BIN).
--control: no delete and no restore.
"""
import os, sys, time
from lib import BIN, CONTROL, Cluster, DATA, ms, until, verdict

UPGRADE = '--upgrade' in sys.argv
c = Cluster(n=(3, 1, 1, 1), regions=1, init=['--replica-label', 'replica'], bin=os.environ['SKERRY_LAST_BIN'] if UPGRADE else BIN)
at = ms()


def send(value):
    for r in 'ab':
        assert until(lambda: c.write(f'meter,job=j,instance=i,replica={r} kwh={value} {at}')[0] == 204, 30)


send(1)
if UPGRADE and not CONTROL:
    for id in 'l1', 'l2', 'l3', 's1', 'c1', 'g1':
        c.terminate(id)
        c.bin_of[id] = BIN
        c.up()
    assert until(lambda: c.post('/admin/upgrade/finalize')[0] // 100 == 2, 30)
    time.sleep(10)
elif not CONTROL:
    assert c.run('backup', '--url', c.url(), '--to', DATA + '/backups')[0] == 0
    assert c.delete('meter_kwh')[0] == 204
    assert c.run('restore', '--from', DATA + '/backups', '--match', 'meter_kwh', '--url', c.url())[0] == 0
send(2)
[points] = c.export('meter_kwh')[1].values()
verdict(points != {at: 2}, f'both replicas corrected 1 to 2, and a read shows {list(points.values())}')

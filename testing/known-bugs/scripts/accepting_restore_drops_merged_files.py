"""`restore --accept-data-loss` from a running cluster's store leaves out points that the store has not lost.

Promised: everything flushed restores from the store alone. The option leaves out only "files that the source has lost".

What happens: the copy takes longer than --deletion-delay, and the cluster merges a region's files meanwhile. Without the option the restore goes
on to the newer manifest. With it, it takes the merged files for lost, warns, and exits with 0. One damaged file in another region forces the option.

--control leaves the option out.
"""
import threading
from lib import CONTROL, Cluster, DATA, StoreProxy, bg, ms, req, until, verdict

c = Cluster(n=(3, 1, 1, 1), regions=1, s3=True, opts={'s': '--deletion-delay 1s'})
now, new = ms(), DATA + '/new'


def flush(meters):
    for i in meters:
        assert c.write(f'm,meter=m{i} v=1 {now}')[0] == 204 and c.post('/admin/flush')[0] == 200


flush(range(5))
slow, reached, go = StoreProxy(9495, c.port + 90), threading.Event(), threading.Event()
slow.rule = lambda method, path: None if not path.endswith('.data') else (reached.set(), go.wait(), None)[-1]
restore = bg(c.run, 'restore', '--from', c.store, '--store', new, '--s3-endpoint', 'http://127.0.0.1:9495', *([] if CONTROL else ['--accept-data-loss']))
assert reached.wait(60)
flush(range(5, 10))
assert until(lambda: '1-1.data' not in req(c.http('g1'), 'GET', '/admin/store/keys?prefix=regions/0/')[1], 20)
go.set()
restore.join()
assert restore.result[0] == 0 and len(c.export('m_v')[1]) == 10, restore.result
c.down()
status, found = Cluster('r', port=9600, n=(3, 1, 1, 1), store=new).export('m_v')
assert status == 200, found
kept = sum(f'__name__=m_v,meter=m{i}' in found for i in range(5))
verdict(kept < 5, f'{kept} of the 5 series that were flushed before the restore began are restored. It said: {restore.result[1][-200:]}')

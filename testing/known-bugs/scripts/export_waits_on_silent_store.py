"""docs/querying.md: the gateway "fails the read if a region stays unreadable for 15 s".

The object store stops answering, without refusing, and an export needs a file that is not cached. The export gets no status and no
byte for 30 s. With --control the store answers 500 instead, and the export gets 503 after 15 s.
"""
import shutil, time
from lib import CONTROL, Cluster, q, req, verdict

c = Cluster(n=(3, 1, 1, 1), regions=2, s3=True)
assert c.write('\n'.join(f'm,k={key} v=1 1' for key in range(60)))[0] == 204
assert c.post('/admin/flush')[0] == 200
c.kill('s1')  # A move or a failover leaves the files uncached too.
shutil.rmtree(c.dir + '/s1')
c.up()
c.proxy.rule = lambda method, path: 500 if CONTROL else time.sleep(600)
start = time.monotonic()
status, text = req(c.http('g1'), 'GET', '/api/v1/export?' + q(match='m_v'), timeout=90)
took = time.monotonic() - start
verdict(status != 503 or took > 25, f'after {took:.0f} s the export had {status or "no answer"}')

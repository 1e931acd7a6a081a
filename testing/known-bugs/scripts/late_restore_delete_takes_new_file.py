"""A DELETE of a restore lands late, and removes a file that the new cluster has flushed under the same name.

Promised (K6; docs/storage.md, Objects): store calls of unknown outcome are tolerated, a restore can be run again, and no key is written twice.

What happens: a restore of the latest backup is interrupted, and run again with --backup 1. It deletes the first run's regions/0/2-1.data.
One attempt of that DELETE is answered with 500 and is still on its way; the client's retry succeeds. The new cluster begins at epoch 2, and
its first flush is regions/0/2-1.data again. Then the DELETE lands, and acknowledged points are gone for good.

--control lets the DELETE land before the cluster starts.
"""
import http.server, shutil, threading, time
from lib import CONTROL, Cluster, DATA, bg, ms, req, verdict

c = Cluster(n=(3, 1, 1, 1), regions=1, s3=True)
now, backups, new = ms(), DATA + '/backups', 's3://bucket/new'
for backup in (1, 2):
    assert c.write(f'm,meter=old v={backup} {now + backup}')[0] == 204
    assert c.run('backup', '--url', c.url(), '--to', backups)[0] == 0
    c.kill('s1')
    c.up()
c.down()
restore = ['restore', '--from', backups, '--store', new, *c.s3]
c.proxy.rule = lambda method, path: 500 if method == 'PUT' and path.endswith('/claims/2') else None
assert c.run(*restore)[0] != 0

held, land = [], threading.Event()


class Late(http.server.BaseHTTPRequestHandler):
    """Takes the place of the proxy's handler for one DELETE."""

    def do_DELETE(self):
        if held or not self.path.endswith('.data'):
            return passing.do_DELETE(self)
        path, headers = self.path, dict(self.headers)
        held.append((path, bg(lambda: land.wait() and req(c.port + 90, 'DELETE', path, headers=headers))))
        self.send_response_only(500)
        self.send_header('Content-Length', '0')
        self.end_headers()


passing = next(kind for kind in http.server.BaseHTTPRequestHandler.__subclasses__() if hasattr(kind, 'serve'))
bg(http.server.ThreadingHTTPServer(('127.0.0.1', 9495), type('Handler', (Late, passing), {'log_message': lambda *_: None})).serve_forever)
c.proxy.rule = lambda method, path: None
done = c.run(*restore[:-1], 'http://127.0.0.1:9495', '--backup', '1')
assert done[0] == 0 and held, done
(path, late), began = held[0], time.monotonic()
if CONTROL:
    land.set()
    late.join()
r = Cluster('r', port=9600, n=(3, 1, 1, 1), store=new, start=False)
r.s3 = c.s3
r.up()
assert r.write(f'm,meter=new v=3 {now + 3}')[0] == 204 and r.post('/admin/flush')[0] == 200
land.set()
late.join()
assert late.result[0] == 204, late.result
delay = time.monotonic() - began
r.kill('s1')
shutil.rmtree(r.dir + '/s1')  # only a cache
r.up()
status, found = r.export('m_v')
verdict(status != 200 or len(found) != 2, f'DELETE {path}, {0 if CONTROL else delay:.0f} s after the restore; the new cluster answers {status}: {str(found)[:260]}')

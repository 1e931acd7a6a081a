"""Merges and moves do not disturb an export (docs/querying.md).

A region has had a purge. It moves during a slow export, and is merged. Its leader dies, and for 15 s the export's node cannot reach the next.
That one hears of no reader, takes the replaced files for late uploads, and deletes them. The export breaks off.
The script breaks if the export looks complete and is short. The control cuts no link.
"""
import glob, http.client, json, random, socket, subprocess, threading, time
from lib import CONTROL, Cluster, bg, ms, q, spawn, until, verdict

SERIES, POINTS, FILES = 6000, 50, 3
c = Cluster(n=(3, 3, 1, 1), regions=1, opts={'c': '--balance off --auto-split off', 's': '--deletion-delay 12s --cache 1MiB'}, start=False)
nft = lambda rules: subprocess.run(['nft', '-f', '-'], input=rules, text=True, check=True)
nft('table inet marks { chain out { type filter hook output priority -10; ct state new meta skgid 2001 ct mark set 2001; }; }')
c.p['s1'] = spawn(['setpriv', '--regid=2001', '--clear-groups', *c.command('s1')], c.dir + '/logs/s1.log')
c.up()
files = lambda: set(glob.glob(c.store + '/**/*.data', recursive=True))
end = ms() // 1000


def move(to):
    assert until(lambda: c.regions()[0]['leader'] == to or c.post(f'/admin/regions/0/move?to={to}')[0] == 200)


def store(part):
    times = [(end - part * POINTS - i) * 1000 for i in range(POINTS)]
    rows = (dict(metric=dict(__name__='kw', meter=f'm{n}'), values=[random.random() for _ in times], timestamps=times) for n in range(SERIES))
    body = '\n'.join(map(json.dumps, rows))
    assert until(lambda: c.post('/api/v1/import', body)[0] == 204)
    assert c.post('/admin/flush')[0] == 200


def read(response):
    pieces = []
    try:
        while piece := response.read(20_000):
            pieces.append(piece)
            hurry.wait(.15)
    except (OSError, http.client.HTTPException):
        return None
    return b''.join(pieces)


move('s1')
assert c.write(f'erased v=1 {ms()}')[0] == 204 and c.post('/admin/flush')[0] == 200
purge = c.run('delete', '--url', c.url(), '--match', 'erased_v', '--purge', '--yes')
assert purge[0] == 0, purge
for part in range(FILES):
    store(part)
needed, hurry = files(), threading.Event()
connection = http.client.HTTPConnection('127.0.0.1', c.http('g1'), timeout=90)
connection.connect()
connection.sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 65536)
connection.request('GET', '/api/v1/export?' + q(match='kw'))
response = connection.getresponse()
assert response.status == 200
export = bg(read, response)
move('s2')
assert c.post('/admin/nodes/s1/drain')[0] == 200
for part in range(FILES, FILES + 9):
    store(part)
time.sleep(30)  # The manifests that name the replaced files go.
if not CONTROL:
    nft('table inet cut { chain in { type filter hook input priority 0; ct mark 2001 tcp dport %d drop; }; }' % (c.http('s3') + 1))
c.kill('s2')
assert until(lambda: c.write(f'other v=1 {ms()}')[0] == 204 and c.post('/admin/flush')[0] == 200)
time.sleep(15)
nft('add table inet cut; delete table inet cut')
assert c.regions()[0]['leader'] == 's3'
gone = len(needed - files())
hurry.set()
export.join()
if export.result is not None:
    assert sum(len(json.loads(line)['values']) for line in export.result.splitlines()) == SERIES * POINTS * FILES, 'a short export looked complete'
verdict(export.result is None, f'{gone} of its {len(needed)} files are gone, and the export ' + ('broke off' if export.result is None else 'was whole'))

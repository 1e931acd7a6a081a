"""A slow export breaks off if its region is split and the first child then moves: the child's new node deletes the parent's
files under it. Control: the child moves back, so the exporting node's own janitor sees to those files."""
import http.client, json, os, threading, time
from lib import CONTROL, Cluster, bg, ms, q, until, verdict
import random, socket

c = Cluster(n=(3, 2, 1, 1), regions=1, init=['--partition-by', 'site'],
            opts={'c': '--balance off', 's': '--deletion-delay 4s --cache 0'})
SERIES, POINTS = 2000, 300
start = ms() - 20_000


def flush(round):
    rows = (dict(metric=dict(__name__='kw', site=f's{n % 50}', meter=f'm{n}'), values=[random.random() for _ in range(POINTS)],
                 timestamps=[start + (round * POINTS + i) * 10 for i in range(POINTS)]) for n in range(SERIES))
    body = '\n'.join(map(json.dumps, rows))
    assert until(lambda: c.post('/api/v1/import', body)[0] == 204)
    assert c.post('/admin/flush')[0] == 200


def files():
    return {f'{folder}/{name}' for folder, _, names in os.walk(c.store) for name in names if name.endswith('.data')}


def export():
    """Reads at 200 KB/s, twice the least that is allowed, until told to hurry."""
    connection = http.client.HTTPConnection('127.0.0.1', c.http('g1'), timeout=60)
    connection.connect()
    connection.sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 65536)
    connection.request('GET', '/api/v1/export?' + q(match='kw', format='csv'))
    response, rows = connection.getresponse(), -1
    begun.set()
    try:
        while piece := response.read(20_000):
            rows += piece.count(b'\n')
            hurry.wait(.1)
    except (OSError, http.client.HTTPException) as error:
        return rows, type(error).__name__
    return rows, 'a clean end'


for round in range(4):
    flush(round)
first, begun, hurry = files(), threading.Event(), threading.Event()
home = c.regions()[0]['leader']
other = 's2' if home == 's1' else 's1'
reader = bg(export)
assert begun.wait(30)
child = json.loads(c.post('/admin/regions/0/split')[1])['regions'][0]
time.sleep(8)  # The children rewrite their parts, and their first manifests are deleted.
for node in [other, home] if CONTROL else [other]:
    assert until(lambda: c.post(f'/admin/regions/{child}/move?to={node}')[0] == 200)
until(lambda: not first & files(), 62)
deleted = len(first - files())
hurry.set()
reader.join()
rows, end = reader.result
time.sleep(1)
why = [line.split('export: ')[-1][:200] for line in c.log('g1').splitlines() if 'Broke off' in line]
verdict(rows != 4 * SERIES * POINTS, f'{deleted} of its {len(first)} files were deleted, and the export gave {rows} of {4 * SERIES * POINTS} rows and {end} {why}')

"""After a move, a store outage fails a rule whose files the new leader has all cached. The control leaves out the move."""
import time
from lib import CONTROL, Cluster, ms, until, verdict

METERS, FLUSHES, POINTS = 1500, 3, 20
c = Cluster(n=(3, 2, 1, 1), regions=1, s3=True, opts={'c': '--balance off'})
T = ms()
for k in range(FLUSHES):
    lines = ''.join(f'kw,meter=m{i} v={(i * 7919 + j * 104729) % 99991 / 7} {T - 60000 + (k * POINTS + j) * 1000}\n' for i in range(METERS) for j in range(POINTS))
    assert until(lambda: c.write(lines)[0] == 204)
    assert c.post('/admin/flush')[0] in (200, 204)
time.sleep(4)

asked, outage = [], False


def rule(method, path):
    if method == 'GET' and '/regions/' in path:
        asked.append(path.rsplit('/', 1)[1])
    return 503 if outage else None


c.proxy.rule = rule
if not CONTROL:
    assert c.post('/admin/regions/0/move?to=' + ('s1' if c.regions()[0]['leader'] == 's2' else 's2'))[0] == 200
    assert until(lambda: len({name for name in asked if name.endswith('.data')}) == FLUSHES, 10), 'the target did not fetch the recent files'
time.sleep(3)
print('fetched before the outage:', asked)
asked.clear()
outage = True
status, answer = c.query('sum(count_over_time(kw_v[5m]))', time=T / 1000)
print('asked for in the outage:', sorted(set(asked)))
got = int(answer['data']['result'][0]['value'][1]) if status == 200 else answer[:260]
verdict(got != METERS * FLUSHES * POINTS, f'with the store down, a rule over cached files got {status}: {got}')

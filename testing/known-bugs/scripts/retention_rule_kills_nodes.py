r"""No one request stops the others (P8), and a regular expression that is too large is refused.

A retention rule takes the expression of regex_kills_storage_nodes, and keeps it in the cluster's settings. Gateways
test it on each late row, and storage nodes on each series with old points. So from then on a plain query of old points
ends every storage node, and a late write is never answered, after restarts too.
The control writes the same expression with a group, which is refused.
"""
import json, time, urllib.parse
from lib import CONTROL, Cluster, ms, verdict

DAY = 86400_000
c = Cluster(n=(3, 2, 1, 1), init=['--retention', '1y'])
now = ms()
assert c.write('\n'.join(f'meter,id=m{i} kw=1 {now - age * DAY}' for i in range(50) for age in (0, 50)))[0] == 204
assert c.post('/admin/flush')[0] == 200
part = r'(?:.?){1000}' if CONTROL else r'.?\Q\E{1000}'
status, text = c.post('/admin/retention?' + urllib.parse.urlencode({'match': 'meter_kw{id=~`%s`}' % (part * 12), 'period': '30d', 'confirm': 'true'}))
assert status in (200, 400), text
assert status == 400 or len(json.loads(text)['rules']) == 1, text
time.sleep(2)
rounds = []
for _ in range(2):
    written = c.write(f'meter,id=m1 kw=2 {now - 40 * DAY}', timeout=8)[0]
    read = c.query('count(count_over_time(meter_kw[60d]))', timeout='3s')[0]
    time.sleep(2)
    dead = {id: c.p[id].returncode for id in c.ids if not c.alive(id)}
    rounds.append(dict(query=read, late_write=written, dead=dead))
    c.up()
verdict(any(each['dead'] for each in rounds), f'the rule got {status}; before and after a restart: {rounds}')

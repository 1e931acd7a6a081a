"""A second spelling is rolled up by the rule of its name as sent. A query that selects it by a pattern gets an estimate with no warning.

Promised (docs/rollups.md): an answer that may not be exact comes with a warning. The control selects it by its name.
"""
from lib import CONTROL, Cluster, ms, until, verdict

HOUR = 3_600_000
c = Cluster(n=(3, 1, 1, 1), regions=1)
start = ms() // HOUR * HOUR - 40 * 24 * HOUR
for line in ('net,site=s1 response_time', 'net_response,site=s1 time'):
    assert c.write('\n'.join(f'{line}={i * i} {start + i * 60_000}' for i in range(1, 180)))[0] == 204
name, = set(c.get('/api/v1/label/__name__/values?start=0')['data']) - {'net_response_time'}
expression = 'sum_over_time({__name__%s}[10m])' % (f'="{name}"' if CONTROL else '=~"net_response_time.+"')


def ask():
    status, answer = c.query(expression, time=start // 1000 + 600, nocache=1)
    assert status == 200, answer
    return [row['value'][1] for row in answer['data']['result']], answer.get('warnings')


before = ask()
assert c.post('/admin/flush')[0] == 200
assert c.post('/admin/retention?match=net_response_time&period=3d&rollup=1h:2y&confirm=true')[0] == 200
assert c.post('/admin/retention?period=30d&grace=1s&confirm=true')[0] == 200
until(lambda: sum(map(len, c.export('{site="s1"}', rollups='last')[1].values())) < 20, 120, 1)
after = ask()
verdict(bool(after[0]) and after[0] != before[0] and not after[1], f'{expression} gave {before}, and from rollups {after}')

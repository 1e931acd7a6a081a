"""A step of a range query differs from the instant query, if a subquery holds a metric with and without its name at some other time.

`errors` keeps its name only during one spike, which is outside the window that is compared. The instant query joins the metrics
that have lost their names, and the range query then joins them in no window. The control has no spike.
"""
import json

from lib import CONTROL, Cluster, ms, verdict

c = Cluster(n=(3, 1, 1, 1), regions=1)
start = (ms() // 3_600_000 - 2) * 3600
times = [(start + minute * 60 - 1) * 1000 for minute in range(61)]
errors = [200 if minute == 15 and not CONTROL else 6 * (minute > 55) for minute in range(61)]
for name, values in ('errors', errors), ('requests', [100] * 61):
    assert c.post('/api/v1/import', json.dumps({'metric': {'__name__': name}, 'values': values, 'timestamps': times}))[0] == 204

expression = 'sum(avg_over_time((errors > 100 or abs(errors) > 0 or 0 * requests)[9m30s:1m]))'
instant = c.query(expression, time=start + 3600)[1]['data']['result'][0]['value']
step = c.query(expression, start=start + 600, end=start + 3600, step=60)[1]['data']['result'][0]['values'][-1]
verdict(step != instant, f'the instant query gives {instant[1]}, and the same step of a range query {step[1]}')

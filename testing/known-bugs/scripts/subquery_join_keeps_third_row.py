"""A subquery over `f(a) or g(b)` gets 422 for memory, where 0.5.0 gave the right answer.

Each side is alone in some windows, and others hold both. The gateway keeps a row of results for each side and one for their join:
three rows where 0.5.0 kept two. The control asks for half as many steps.
"""
import json

from lib import CONTROL, Cluster, ms, until, verdict

c = Cluster(n=(3, 1, 1, 1), regions=2, small=False, opts=dict(l='--small', c='--small', s='--small'))
end = (ms() // 3_600_000 - 1) * 3600
times = [(end - 900 * n - 1) * 1000 for n in range(110, -1, -1)]
values = {'errors': [6 * (n < 55) for n in range(len(times))], 'requests': [6] * len(times)}
for first in range(0, 2200, 200):
    lines = '\n'.join(json.dumps({'metric': {'__name__': name, 'dev': f'd{dev}'}, 'values': values[name], 'timestamps': times})
                      for dev in range(first, first + 200) for name in values)
    assert until(lambda: c.post('/api/v1/import', lines)[0] == 204)

expression = 'max(max_over_time((max_over_time(errors[1h]) > 0 or max_over_time(requests[1h]))[1h:5m]))'
status, answer = c.query(expression, start=end - 86400, end=end, step=30 if CONTROL else 15)
got = {value for _, value in answer['data']['result'][0]['values']} if status == 200 else answer[:120]
verdict(got != {'6'}, f'a day of 2,200 devices gives {status} {got}')

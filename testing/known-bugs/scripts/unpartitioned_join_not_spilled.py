"""A range query that joins series without the partition label gets 422 and is not spilled, though its answer is one point.
Control: the same query with `or absent_metric`, which changes nothing, is spilled and answered."""
from lib import CONTROL, Cluster, ms, verdict

c = Cluster(n=(3, 1, 1, 1), init=['--partition-by', 'site'], opts={'g': '--query-memory 256MiB'})
HOSTS, WEEK = 1000, 7 * 86400
start = ms() // 60_000 * 60 - WEEK - 60
lines = []
for host in range(HOSTS):
    for at in (0, 60, 120):
        stamp = (start + host * 300 + at) * 1000
        lines += [f'disk,host=h{host},kind=data used={95 if (host, at) == (7, 60) else 50} {stamp}', f'disk,host=h{host} size=100 {stamp}']
assert c.write('\n'.join(lines))[0] == 204
expression = 'disk_used / ignoring(kind) disk_size > 0.9' + (' or absent_metric' if CONTROL else '')
status, answer = c.query(expression, start=start, end=start + WEEK, step=60)
if status != 200:
    verdict(True, f'{expression}, whose answer is one point, got {status} {answer.strip()}')
points = sum(len(series['values']) for series in answer['data']['result'])
verdict(points != 1, f'{expression} gave {points} point')

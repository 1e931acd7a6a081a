"""Stable PromQL answers as Prometheus does, but for seven listed differences (docs/querying.md).

`sum(rate(x[1m])) or vector(0)` is the usual way to fill a gap with zeros. It is one series. Skerry keeps it as two with the same
labels, since only one side is marked to lose a metric name, which neither has. So a function over a subquery of it sees the two
sides apart: an instant query lists the same series twice, a sum of it is wrong, and other forms get 422.
The counter below rises by 1 a second for half of an hour, and is missing for the other half. The expected answers are those of
Prometheus 3.5.3, with and without `promql-delayed-name-removal`. The control writes `vector(0) * 1`, which has the same mark.
"""
from lib import CONTROL, Cluster, ms, verdict

c = Cluster(n=(3, 1, 1, 1))
end = ms() // 60_000 * 60
assert c.write('\n'.join(f'trips total={10_000 + i} {(end - 1860 + i) * 1000}' for i in range(15, 1861, 15)))[0] == 204
filled = '(sum(rate(trips_total[1m])) or vector(0)%s)[1h:1m]' % (' * 1' if CONTROL else '')
cases = {f'avg_over_time({filled})': [.5167], f'max(avg_over_time({filled}))': [.5167], f'min_over_time({filled}) > 0': [],
         f'changes({filled})': [1], f'last_over_time({filled})': [1]}
wrong = []
for expression, expected in cases.items():
    status, answer = c.query(expression, time=end)
    got = [round(float(row['value'][1]), 4) for row in answer['data']['result']] if status == 200 else status
    if got != expected:
        wrong.append(f'{expression.replace(filled, "…")} gave {got} for {expected}')
verdict(bool(wrong), f'over {filled}: ' + ('; '.join(wrong) or 'all answers are those of Prometheus'))

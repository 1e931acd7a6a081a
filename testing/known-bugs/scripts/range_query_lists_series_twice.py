"""Stable PromQL answers as Prometheus does, but for seven listed differences (docs/querying.md).

A dashboard's `(sum(rate(x[1m])) or vector(0)) * 100` is one series with a value at every step. Skerry's range query lists the same
labels twice, each with a part of the steps. A graph gets two broken lines, and a client that takes the first series, or keys them by
their labels, loses the other's points. The counter below is missing for the first half of the hour. Prometheus 3.5.3 gives one
series of 61 points, with and without `promql-delayed-name-removal`. The control multiplies within the brackets.
"""
from lib import CONTROL, Cluster, ms, verdict

c = Cluster(n=(3, 1, 1, 1))
end = ms() // 60_000 * 60
assert c.write('\n'.join(f'trips total={10_000 + i} {(end - 1860 + i) * 1000}' for i in range(15, 1861, 15)))[0] == 204
expression = '(sum(rate(trips_total[1m])) * 100 or vector(0))' if CONTROL else '(sum(rate(trips_total[1m])) or vector(0)) * 100'
status, answer = c.query(expression, start=end - 3600, end=end, step=60)
assert status == 200, answer
got = [(row['metric'], len(row['values'])) for row in answer['data']['result']]
verdict(got != [({}, 61)], f'{expression} gave these series and numbers of points: {got}')

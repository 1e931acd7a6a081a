"""Stable PromQL answers as Prometheus does, but for seven listed differences (docs/querying.md).

Five small ones that are not listed. Each expected answer is that of Prometheus 3.5.3, and follows from 3.14's source too.
The control asks the nearest query without the corner.
"""
from lib import CONTROL, Cluster, ms, verdict

c = Cluster(n=(3, 1, 1, 1))
at = ms() // 1000
assert c.write('\n'.join(f'disk free=5 {(at - age) * 1000}' for age in (10, 70, 130)))[0] == 204
cases = [  # the query, its answer, the control's query, its answer
    ('predict_linear(disk_free[5m], scalar(missing)) < 10', [], 'predict_linear(disk_free[5m], scalar(missing)) < 1', []),
    ('disk_free # a comment\r* 2', ['10'], 'disk_free # a comment\n* 2', ['10']),
    ('time() - timestamp(+disk_free)', ['0'], 'time() - timestamp(disk_free * 1)', ['0']),
    ('clamp_max(disk_free * NaN, -Inf)', ['-Inf'], 'clamp_max(disk_free, -Inf)', ['-Inf']),
    ('count_over_time(disk_free[130.0009])', ['2'], 'count_over_time(disk_free[130])', ['2']),
]
wrong = []
for case in cases:
    expression, expected = case[2:] if CONTROL else case[:2]
    status, answer = c.query(expression, time=at)
    assert status == 200, answer
    if (got := [row['value'][1] for row in answer['data']['result']]) != expected:
        wrong.append(f'{expression!r} gave {got} for {expected}')
verdict(bool(wrong), '; '.join(wrong) or 'all answers are those of Prometheus')

"""Promised: selectors use RE2's meaning, as in Prometheus.

When one alternative starts with a letter in either case (`[Ll]`) and its neighbour with the same
capital, the engine takes both for the same prefix. So series are left out, or wrongly selected,
with status 200. The control puts each alternative in a group, which means the same.
"""
from lib import CONTROL, Cluster, ms, verdict
import re

c = Cluster(n=(3, 1, 1, 1))
phases = ['L1', 'l1', 'L2', 'l2', 'L3', 'l3']
assert c.write('\n'.join(f'meter,phase={phase} kw=1 {ms()}' for phase in phases))[0] == 204
wrong = []
for alternatives in (['L[23]', '[Ll]1'], ['[Ll]1', 'L[23]']):
    regex = '|'.join(f'({each})' if CONTROL else each for each in alternatives)
    got = sorted(row['metric']['phase'] for row in c.query('meter_kw{phase=~"%s"}' % regex)[1]['data']['result'])
    expected = sorted(phase for phase in phases if re.fullmatch(regex, phase))
    if got != expected:
        wrong.append(f'"{regex}" selects {got}, and should select {expected}')
verdict(bool(wrong), '; '.join(wrong) or 'both expressions select the right series')

"""PromQL is refused because of text values that it would skip.

Promised: a query may take about 3M points of a series, and text is left out of PromQL.
Happens: a series has one number and 200 texts of 250 KB in the range. The control's texts are short.
"""
import os
from lib import CONTROL, Cluster, ms, verdict

c = Cluster(n=(3, 1, 1, 1), regions=1, small=False)
now = ms()
for i in range(200):
    assert c.write(f'm v="{os.urandom(10 if CONTROL else 125_000).hex()}" {now - 1000 - i}')[0] == 204
assert c.write(f'm v=7 {now}')[0] == 204
answers = [c.query('sum_over_time(m_v[1h])')]
assert c.post('/admin/flush')[0] == 200
answers.append(c.query('sum_over_time(m_v[1h])'))
verdict(any(status != 200 for status, _ in answers), f'before and after a flush: {answers}')

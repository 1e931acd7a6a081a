"""Stable PromQL answers as Prometheus does, but for seven listed differences (docs/querying.md).

count_values writes its label first and groups afterwards, so a `without` that names this label drops it, and the
counts of all values are added up. Skerry groups first and writes the label afterwards. It answers with a series for
each value, under a label that the query asked to have dropped. The control's `without` does not name the label.
"""
from lib import CONTROL, Cluster, ms, verdict

c = Cluster(n=(3, 1, 1, 1))
at = ms() // 1000
assert c.write('\n'.join(f'meter,site=s1,id=m{i} firmware={value} {at * 1000}' for i, value in enumerate((1, 2, 2))))[0] == 204
expression = 'count_values without (%s) ("version", meter_firmware)' % ('id' if CONTROL else 'id, version')
expected = {'site=s1,version=1': '1', 'site=s1,version=2': '2'} if CONTROL else {'site=s1': '3'}
status, answer = c.query(expression, time=at)
assert status == 200, answer
got = {','.join(f'{k}={v}' for k, v in sorted(row['metric'].items())): row['value'][1] for row in answer['data']['result']}
verdict(got != expected, f'{expression} gave {got}, and Prometheus gives {expected}')

"""A change of replica must not fake a counter's reset, in a subquery of its selector or in an exact export and its import.

A pair scrapes every second, and b's clock is 5 s ahead. a misses one scrape. b's sample fills the gap, with a value from
5 s earlier. A plain export shows that fall, which is a limit (docs/ha-pairs.md).
--control: b's clock is 0.4 s ahead.
"""
from lib import CONTROL, Cluster, json, ms, q, req, verdict

SKEW = 400 if CONTROL else 5000
c = Cluster(n=(3, 1, 1, 1), regions=1, init=['--replica-label', 'replica', '--replica-interval', '1s'])
t0 = ms() - 3_600_000
assert c.write('\n'.join(f'meter,replica={r} total={1_000_000 + n} {t0 + 1000 * n + SKEW * (r == "b")}'
                         for n in range(60) for r in 'ab' if (r, n) != ('a', 30)))[0] == 204
status, lines = req(c.http('g1'), 'GET', '/api/v1/export?' + q(match='meter_total', exact='true'))
assert status == 200 and c.post('/api/v1/import', lines.replace('meter_total', 'copy_total'))[0] == 204
falls = any(line['values'] != sorted(line['values']) for line in map(json.loads, lines.splitlines()))
rates = [float(c.query(query, time=t0 / 1000 + 55)[1]['data']['result'][0]['value'][1])
         for query in ('rate(meter_total[50s:1s])', 'rate(copy_total[50s])', 'rate(copy_total[50s:1s])')]
verdict(falls or any(abs(rate - 1) > .1 for rate in rates),
        f'a subquery\'s rate is {rates[0]:.2f} for 1, the exact export {"never " * (not falls)}falls, and its import has {rates[1]:.2f} and {rates[2]:.2f}')

"""`increase` ignores a correction of an HA pair's sample just after the rolled-up times, since a bucket's SHOWN_AS note overrides it.

Promised (docs/ha-pairs.md): a point without the label outranks both replicas. Replica b's clock is three scrapes behind, and a misses four
scrapes around a restart. The hours before are rolled up, the raw period is lengthened, and b's first sample after them is corrected.
`twin` gets the same writes and no rollup. The control corrects before the rollup.
"""
from lib import CONTROL, Cluster, ms, q, until, verdict

H = 3_600_000
c = Cluster(n=(3, 1, 1, 1), regions=1, init=['--replica-label', 'replica', '--replica-interval', '1h'])
edge = next(at for hours in range(72, 200) if (at := (ms() // H - hours) * H) % (hours // 8 * H) == 0)  # Rollups advance by an eighth of the age.
value = lambda n: 10000 + 10 * n if n < 2 else 10 * (n - 2) + 1
FIXES, BOTH = (11, 15, 10005, 20000), ('kwh', 'twin')
lines = [f'{m},id={i},replica=a v={value(n)} {edge + n * 300000 + 288000}' for m in BOTH for i in FIXES for n in range(-50, 50) if not 0 <= n < 4]
lines += [f'{m},id={i},replica=b v={value(n)} {edge + (n - 3) * 300000 + 290000}' for m in BOTH for i in FIXES for n in range(-50, 50)]
assert c.write('\n'.join(lines))[0] == 204 and c.post('/admin/flush')[0] == 200
keep = lambda period: c.post('/admin/retention?match=kwh_v&' + q(period=period, rollup='1h:2y', grace='1s', confirm='true'))[0] == 200


def correct():
    assert (done := c.write('\n'.join(f'{m},id={i} v={i} {edge + 290000}' for m in BOTH for i in FIXES)))[0] == 204, done


def ask(metric):
    answer = c.query(f'increase({metric}_v[30m])', time=edge / 1000 + 1800, nocache=1)[1]
    return {row['metric']['id']: round(float(row['value'][1]), 3) for row in answer['data']['result']}, answer.get('warnings')


if CONTROL:
    correct()
assert keep(f'{(ms() - edge) // 1000 - 100}s')
assert until(lambda: not c.export('kwh_v{replica="a"}', rollups='last', end=edge / 1000 - 60)[1], 120, 1), 'nothing was rolled up'
assert until(lambda: keep('10d'), 30, 1)
print('before', ask('kwh'), ask('twin'))
correct()
print(c.export('kwh_v', start=edge / 1000 + 290, end=edge / 1000 + 290))
verdict(ask('kwh')[0] != ask('twin')[0], f'by corrected value, the increase is {ask("kwh")}, and with no rollup {ask("twin")}')

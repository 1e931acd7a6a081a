"""A meter reports every 15 minutes, under `retention 30d --rollup 1h:7y`. Readings of 200 days ago must become hourly summaries,
of which an export gives one point each. The control's meter reports every 5 minutes."""
from lib import CONTROL, Cluster, ms, until, verdict

HOUR = 3_600_000
c = Cluster(n=(3, 1, 1, 1), regions=1)
start = (ms() // (24 * HOUR) - 200) * 24 * HOUR
for meter, period in (('home', 300_000 if CONTROL else 900_000), ('witness', 60_000)):
    assert c.write('\n'.join(f'meter,meter={meter} kwh={t // 1000} {start + t}' for t in range(period, 20 * HOUR + 1, period)))[0] == 204
assert c.post('/admin/flush')[0] == 200


def points(meter):
    return sum(map(len, c.export(f'meter_kwh{{meter="{meter}"}}', rollups='last')[1].values()))


written = points('home')
code, said = c.run('retention', '30d', '--match', '{__name__=~"meter_.+"}', '--rollup', '1h:7y', '--grace', '1s', '--yes', '--url', c.url())
assert code == 0, said


def rolled_up():
    c.write(f'meter,meter=live kwh=1 {ms()}')
    c.post('/admin/flush')
    return points('witness') < 50


assert until(rolled_up, 90, 3), 'the region was not rolled up'
until(lambda: points('home') < 40, 6, 1)
verdict(points('home') >= 40, f'after its region was rolled up, 20 hours of the meter export as {points("home")} points, of {written} written')

"""Compares the CPU of a grid with a tenth of its meters revised with that of one without, in turn, and checks the answers.

    testing/known-bugs/scripts/run tools/bench/revisions.py [METERS]

Three grids have a region each in one cluster, so they share its compiled code. All get the same corrections, but only
`revised` gets them as a revision. `control` shows what two equal grids differ by.
"""
import http.client, json, random, statistics, sys, time
from lib import Cluster, ms, q

METERS = int(sys.argv[1]) if len(sys.argv) > 1 else 20_000
GRIDS, QUARTER, DAY = ('plain__', 'control', 'revised'), 900_000, 86_400_000
c = Cluster(n=(3, 1, 1, 1), regions=64, init=['--partition-by', 'grid'], small=False, opts={'l': '--heap 384MiB', 'c': '--heap 192MiB'})
gateway = http.client.HTTPConnection('127.0.0.1', c.http('g1'), timeout=120)
now = ms() // DAY * DAY - 20 * DAY
random.seed(1)
site = lambda device: int(METERS / 50 * (device / METERS) ** 1.6)
labels = lambda device: f'grid=GRID,device=d{device},site=s{site(device)},zone=z{site(device) % 10}'
meter = lambda device, at: f'meter,{labels(device)} kwh={at // QUARTER % 100_000 * 50 + random.randrange(50)},volts={random.gauss(230, 2):.1f} {at}'
substation = lambda device, at: f'substation,{labels(device)} kw={random.gauss(900, 50):.1f},hz={random.gauss(50, .02):.3f} {at}'


def call(path, body=None):
    gateway.request('POST' if body is not None else 'GET', path, body)
    response = gateway.getresponse()
    answer = response.read()
    assert response.status < 300, answer
    return answer


def bodies(lines, is_correction=False):
    return [('\n'.join(lines[at:at + 5000]), is_correction) for at in range(0, len(lines), 5000)]


def write(grid, requests):
    for body, is_correction in requests:
        call('/write?precision=ms' + ('&revision=1' if is_correction and grid == 'revised' else ''), body.replace('GRID', grid))
    call('/admin/flush', '')


def compare(name, turns, prepare, act):
    """Prints each grid's CPU over that of the plain one: of all turns together, and the median of the turns."""
    spent = {grid: [] for grid in GRIDS}
    cpu = lambda: sum(time.clock_gettime(~each.pid << 3 | 2) for each in c.p.values())
    for _ in range(turns):
        work, answers = prepare(), []
        for grid in random.sample(GRIDS, 3):
            began = cpu()
            answers.append(act(grid, work))
            spent[grid].append(cpu() - began)
        assert answers[0] == answers[1] == answers[2], name
    plain = spent[GRIDS[0]]
    ratios = (f'{grid} {sum(spent[grid]) / sum(plain):.3f} (median {statistics.median(one / other for one, other in zip(spent[grid], plain)):.3f})' for grid in GRIDS[1:])
    print(f'{name}: {statistics.mean(plain) * 1000:.2f} ms,', ', '.join(ratios))


def next_hour():
    """Meters report four times, and substations each minute. A tenth of the meters have one reading corrected."""
    global now
    now += 4 * QUARTER
    lines = [meter(device, now - back * QUARTER) for back in (3, 2, 1, 0) for device in range(METERS)]
    lines += [substation(device, now - back * 60_000) for back in range(59, -1, -1) for device in range(0, METERS, 10)]
    return bodies(lines) + bodies([meter(device, now - 2 * QUARTER) for device in range(0, METERS, 10)], True)


def read(grid, query):
    text, span, step = query
    path = '/api/v1/query_range?' + q(query=text.replace('GRID', f'grid="{grid}"'), start=(now - span) // 1000, end=now // 1000, step=step // 1000, nocache=1)
    result = json.loads(call(path))['data']['result']
    assert result
    return [row['values'] for row in result]


assert len({json.loads(call('/admin/locate?' + q(series=f'{{grid="{grid}"}}')))['region'] for grid in GRIDS}) == 3, 'two grids share a region'
year = range(now - 365 * DAY, now, QUARTER)
history = bodies([meter(device, at) for at in year for device in (1, 10, 20)]) + bodies([meter(10, at) for at in year[::50]] + [meter(20, at) for at in year], True)
for grid in GRIDS:
    write(grid, history)
yearly = lambda device: (f'delta(meter_kwh{{GRID,device="d{device}"}}[1d] anchored)', 365 * DAY, DAY)
reads = {
    "substations, a site's rule": ('max(avg_over_time(substation_kw{GRID,site="s0"}[5m]))', 0, 60_000),
    "substations, a zone's hour": ('max(substation_kw{GRID,zone="z3"})', 4 * QUARTER, 60_000),
    "substations, the fleet's hour": ('max by (zone) (substation_kw{GRID})', 4 * QUARTER, 60_000),
    "an unrevised meter's year": yearly(1),
    "a meter's year, 2% revised": yearly(10),
    "a meter's year, all revised": yearly(20),
    "all meters' hour": ('sum(sum_over_time(meter_kwh{GRID}[15m]))', 4 * QUARTER, QUARTER),
}
for run in ('warm-up', 1, 2, 3):
    print('run', run)
    compare('writes with their flush', 16, next_hour, write)
    for name, query in reads.items():
        compare(name, 50 if 'all meters' in name else 300, lambda: query, read)

"""Times October's bills for a fleet of meters beside VictoriaMetrics, in turn, and checks every one.

    testing/known-bugs/scripts/run tools/bench/bills.py [METERS]

It needs victoria-metrics on the PATH. Berlin's clocks change on 25 October, so the month has 745 hours.
"""
import csv, datetime, functools, json, math, random, re, subprocess, sys, time, zoneinfo
from lib import DATA, Cluster, bg, q, req, spawn, until

METERS = int(sys.argv[1]) if len(sys.argv) > 1 else 2_000_000
DAY, KINDS, PEER, BATCH = 86_400_000, 1009, 9600, 2000
berlin = lambda *date: int(datetime.datetime(*date, tzinfo=zoneinfo.ZoneInfo('Europe/Berlin')).timestamp() * 1000)
start, end = berlin(2026, 10, 1), berlin(2026, 11, 1)
loads = [start - 25 * DAY, start + 10 * DAY, start + 21 * DAY, end + DAY]


def readings_of(kind):
    """Most report daily, and 1% every 15 minutes. 1% are silent for 20 days before the month, and 1% are new in it."""
    own = random.Random(kind)
    interval = 900_000 if kind % 100 == 0 else DAY
    since = start + 3 * DAY if kind % 100 == 1 else start - (22 if kind % 100 == 2 else 2) * DAY
    wh, mean, readings = own.randrange(50_000_000), own.lognormvariate(9, .6) * interval / DAY, []
    for at in range(since + own.randrange(interval // 1000) * 1000, loads[-1], interval):
        wh += int(own.expovariate(1 / mean))
        if own.random() > .01 and not (kind % 100 == 2 and start - 20 * DAY < at < start + DAY):
            readings.append((at, wh / 1000))
    return readings


def bill_of(readings):
    before = [kwh for at, kwh in readings if at <= start]
    return [kwh for at, kwh in readings if at <= end][-1] - before[-1] if before else math.nan


readings = [readings_of(kind) for kind in range(KINDS)]
right = list(map(bill_of, readings))
site = lambda meter: int(METERS / 50 * (meter / METERS) ** 1.6)


def load(since, before):
    parts = [[each for each in kind if since <= each[0] < before] for kind in readings]
    tails = [json.dumps(dict(values=[kwh for _, kwh in part], timestamps=[at for at, _ in part]), separators=',:')[1:] for part in parts]
    for first in range(0, METERS, BATCH):
        body = '\n'.join(f'{{"metric":{{"__name__":"meter_kwh","meter":"m{meter}","site":"s{site(meter)}"}},{tails[meter % KINDS]}'
                         for meter in range(first, min(METERS, first + BATCH)))
        for call in [bg(until, lambda port=port: req(port, 'POST', '/api/v1/import', body)[0] == 204, 300) for port in (c.http('g1'), PEER)]:
            call.join()
            assert call.result
    assert c.post('/admin/flush', timeout=300)[0] == 200


def cpu_seconds(processes):
    return sum(time.clock_gettime(~each.pid << 3 | 2) for each in processes)


def resident_mib(process):
    return next(int(line.split()[1]) for line in open(f'/proc/{process.pid}/status') if line.startswith('VmHWM')) >> 10


def is_idle():
    began = cpu_seconds([peer, *c.p.values()])
    time.sleep(5)
    return cpu_seconds([peer, *c.p.values()]) - began < 1


def is_wrong(bill, kwh):
    return bill is None or not (math.isnan(bill) if math.isnan(kwh) else abs(bill - kwh) < 1e-6)


def ask(processes, url, parse):
    """Seconds, CPU-seconds, wrong bills, and the bills that a new meter got in place of NaN."""
    cpu, began = cpu_seconds(processes), time.monotonic()
    subprocess.run(['curl', '-sSf', '--noproxy', '*', '-o', DATA + '/bills', url], check=True)
    took = time.monotonic() - began, cpu_seconds(processes) - cpu
    with open(DATA + '/bills') as file:
        rows = parse(file)
    bills = {int(meter[1:]): float(kwh) for meter, kwh in rows}
    assert len(bills) == len(rows)
    wrong = [math.isnan(right[meter % KINDS]) for meter in range(METERS) if is_wrong(bills.get(meter), right[meter % KINDS])]
    return *took, wrong.count(False), wrong.count(True)


c = Cluster(n=(3, 1, 1, 1), regions=16, init=['--partition-by', 'site'], small=False, opts={'l': '--heap 384MiB', 'c': '--heap 192MiB'})
peer = spawn(['victoria-metrics', f'-storageDataPath={DATA}/peer', f'-httpListenAddr=127.0.0.1:{PEER}', '-retentionPeriod=100y',
              '-search.maxUniqueTimeseries=10000000', '-search.maxQueryDuration=10m'], DATA + '/peer.log')
for since, before in zip(loads, loads[1:]):
    load(since, before)
    print('loaded up to', time.ctime(before / 1000))
req(PEER, 'GET', '/internal/force_flush')
req(PEER, 'GET', '/internal/force_merge')
until(is_idle, 300)
print(f'{sum(len(readings[meter % KINDS]) for meter in range(METERS)):,} readings; the gateway has peaked at {resident_mib(c.p["g1"])} MiB')
export = q(query='consumption(meter_kwh[step()])', start='2026-11-01', end='2026-11-01', step='1mo', timezone='Europe/Berlin', format='csv', label_columns='true', nocache=1)
month = f'{(end - start) // 1000}s'
of_peer = lambda query: functools.partial(ask, [peer], f'http://127.0.0.1:{PEER}/api/v1/query?' + q(query=query, time=end // 1000, nocache=1),
                                          lambda file: re.findall(r'"meter":"(\w+)".*?"value":\[[\d.]+,"(.*?)"', file.read()))
sides = {
    'Skerry': functools.partial(ask, c.p.values(), f'{c.url()}/api/v1/export?{export}', lambda file: [(row['meter'], row['value']) for row in csv.DictReader(file)]),
    'VictoriaMetrics, delta': of_peer(f'delta(meter_kwh[{month}])'),
    'VictoriaMetrics, last less last': of_peer(f'last_over_time(meter_kwh[{month}]) - last_over_time(meter_kwh[30d] offset {month})'),
}
for run in range(3):
    for name, side in sides.items():
        print('{}, run {}: {:.1f} s, {:.1f} CPU-s, {:,} wrong, {:,} guessed for new meters'.format(name, run + 1, *side()))
print('peak resident MiB:', {**{id: resident_mib(c.p[id]) for id in ('g1', 's1')}, 'peer': resident_mib(peer)})

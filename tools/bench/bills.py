"""Times a month's bills on this release and the last, in turn, and checks every one.

    SKERRY_PREVIOUS_BIN=... testing/known-bugs/scripts/run tools/bench/bills.py [METERS]
"""
import datetime, json, os, random, sys, time, zoneinfo
from lib import Cluster, bg, q, req, until

METERS = int(sys.argv[1]) if len(sys.argv) > 1 else 30_000
DAY = 86_400_000
berlin = lambda *date: int(datetime.datetime(*date, tzinfo=zoneinfo.ZoneInfo('Europe/Berlin')).timestamp() * 1000)
start, end = berlin(2026, 10, 1), berlin(2026, 11, 1)
times = range(berlin(2025, 9, 1) - 840_000, end + DAY, DAY // 4)
shape = dict(n=(3, 2, 1, 1), regions=8, init=['--partition-by', 'site'], small=False)
old, new = Cluster('old', 9400, bin=os.environ['SKERRY_PREVIOUS_BIN'], **shape), Cluster('new', 9600, **shape)
random.seed(1)
silent_days = [random.choice([3, 20, 200]) if meter % 100 == 0 else 10_000 if meter % 100 == 1 else 0 for meter in range(METERS)]
register = lambda meter, index: 48_000 + (2 + meter % 7) * index + index * meter % 2


def sent(meter, indexes):
    days = silent_days[meter]
    return [index for index in indexes if not start - days * DAY < times[index] < start + DAY] if days else indexes


def line(meter, indexes):
    labels = dict(__name__='meter_kwh', meter=f'm{meter}', site=f's{meter // 50}')
    return json.dumps(dict(metric=labels, values=[register(meter, index) for index in indexes], timestamps=[times[index] for index in indexes]))


def load(month):
    for first in range(0, METERS, 2000):
        readings = {meter: sent(meter, month) for meter in range(first, min(METERS, first + 2000))}
        body = '\n'.join(line(meter, indexes) for meter, indexes in readings.items() if indexes)
        for call in [bg(until, lambda c=c: c.post('/api/v1/import', body)[0] == 204, 120) for c in (old, new)]:
            call.join()
            assert call.result
    for c in old, new:
        c.post('/admin/flush', timeout=120)


def bill(meter):
    indexes = [index for index in sent(meter, range(len(times))) if times[index] <= end]
    before = [index for index in indexes if times[index] <= start]
    return register(meter, indexes[-1]) - register(meter, before[-1] if before else indexes[0])


def cpu_seconds(c):
    ticks = (open(f'/proc/{c.p[id].pid}/stat').read().rsplit(')')[1].split()[11:13] for id in ('s1', 's2', 'g1'))
    return sum(int(user) + int(system) for user, system in ticks) / 100


def ask(c, query, lookback):
    cpu, began = cpu_seconds(c), time.monotonic()
    parameters = q(query=query, start=end // 1000, end=end // 1000, step='1mo', timezone='Europe/Berlin', lookback_delta=lookback, nocache=1)
    status, text = req(c.http('g1'), 'GET', '/api/v1/export?' + parameters, timeout=130)
    took = time.monotonic() - began, cpu_seconds(c) - cpu
    assert status == 200, text
    bills = {row['metric']['meter']: row['values'][0] for row in map(json.loads, text.splitlines())}
    return *took, sum(bills.get(meter) != kwh for meter, kwh in right.items())


for first in range(0, len(times), 124):
    load(range(first, min(len(times), first + 124)))
right = {f'm{meter}': bill(meter) for meter in range(METERS)}
time.sleep(40)  # for compaction
reading = lambda which, pick, window: f'sum by (meter) ({which}_over_time(meter_kwh{window}) and {pick} by (meter) (1, ts_of_{which}_over_time(meter_kwh{window})))'
recipes = {
    'delta': (new, 'delta(meter_kwh[step()] anchored)', None),
    'by meter': (new, f"{reading('last', 'topk', '[step()]')} - ({reading('last', 'topk', '[100y] offset step()')} or {reading('first', 'bottomk', '[step()]')})", None),
    'last release, default': (old, 'increase(meter_kwh[step()] anchored)', None),
    'last release, 400d': (old, 'increase(meter_kwh[step()] anchored)', '400d'),
}
rounds = [{name: ask(*recipe) for name, recipe in recipes.items()} for _ in range(9)][4:]  # the first warm it up
for name in recipes:
    seconds, cpu, wrong = zip(*(each[name] for each in rounds))
    print(f'{name}: {min(seconds):.2f}-{max(seconds):.2f} s, {min(cpu):.2f}-{max(cpu):.2f} CPU-s, {max(wrong)} wrong')

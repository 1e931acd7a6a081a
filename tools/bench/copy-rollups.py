"""Times the export of one rolled-up meter and of all, and its import under another partition label, three times, and compares the answers.

    testing/known-bugs/scripts/run tools/bench/copy-rollups.py METERS DAYS

Each meter reads every 10 minutes, and is rolled up by the hour.
"""
import json, os, random, sys, time
from lib import DATA, Cluster, ms, q, until

METERS, DAYS = map(int, sys.argv[1:3])
DAY, RULE = 86_400_000, '/admin/retention?period=3d&rollup=1h:7y&confirm=true'
SIZES = {'l': '--heap 256MiB', 'c': '--heap 192MiB', 'g': '--heap 1536MiB', 's': '--write-buffer 128MiB --deletion-delay 2s'}
old, new = (Cluster(name, port, n=(3, 1, 1, 1), init=['--partition-by', label], small=False, opts=SIZES)
            for name, port, label in (('old', 9400, 'zone'), ('new', 9600, 'site')))
end = (ms() // DAY - 5) * DAY
times = list(range(end - DAYS * DAY + 600_000, end + 1, 600_000))
random.seed(1)
for meter in range(METERS):
    labels = dict(__name__='meter_kw', meter=f'm{meter}', site=f's{int(meter ** .6)}', zone=f'z{meter % 7}')
    line = json.dumps(dict(metric=labels, values=[random.randrange(4000) / 8 for _ in times], timestamps=times))
    assert until(lambda: old.post('/api/v1/import', line)[0] == 204)
assert old.post(RULE + '&grace=1s')[0] == new.post(RULE)[0] == 200
stored = lambda: json.loads(old.post('/admin/deletes/dry-run?' + q(match='meter_kw'))[1])['points']
assert until(lambda: stored() <= METERS * DAYS * 25, 900, 5), 'nothing was rolled up'


def answers(c):
    queries = (f'{function}_over_time(meter_kw[{DAYS * 24 - 7}h])' for function in ('sum', 'count', 'min', 'max', 'first', 'last'))
    return [{row['metric']['meter']: row['value'][1] for row in c.query(query, time=end // 1000)[1]['data']['result']} for query in queries]


def timed(c, *words):
    began = time.monotonic()
    status, said = c.run(*words, '--url', c.url(), timeout=1800)
    assert status == 0, said
    return time.monotonic() - began


file = DATA + '/all.jsonl'
for run, (selector, meters) in enumerate([('meter_kw{meter="m0"}', 1), ('meter_kw', METERS)] * 3):
    took = timed(old, 'export', selector, '-o', file), timed(new, 'import', file)
    assert all(len(copy) == meters and copy.items() <= original.items() for copy, original in zip(answers(new), answers(old)))
    print(f'{meters} meters in {os.path.getsize(file) / 1e6:.1f} MB: export {took[0]:.1f} s, import {took[1]:.1f} s')
    assert new.post('/api/v1/admin/tsdb/delete_series?' + q(match='meter_kw', request_id=run))[0] == 204

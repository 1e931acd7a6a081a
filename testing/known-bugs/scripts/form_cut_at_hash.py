"""A dry run removes nothing, and a delete's parameters are honoured or get 400 (docs/removing.md).

A form body is cut off at its first '#', which in a form is an ordinary character, and which `curl -d` sends as typed.
Everything after it is dropped in silence, `end` and `dry_run` included. So

    curl .../delete_series -d 'match[]=meter_kwh' -d 'extra_label=flat=12#b' -d end=... -d dry_run=true

answers 204 and deletes for good every point of another series, flat="12". A PromQL comment after a selector does the same.
The control sends the '#' as %23.
"""
from lib import CONTROL, Cluster, ms, verdict

c = Cluster(n=(3, 1, 1, 1))
now = ms() // 1000 * 1000
times = [now - 3600_000 * hour for hour in range(10)]
assert c.write('\n'.join(f'meter,flat={flat} kwh=1 {t}' for flat in ('12', '12#b', '13') for t in times))[0] == 204
before = c.export('meter_kwh')[1]
assert [len(points) for points in before.values()] == [10, 10, 10], before

mark, end = '%23' if CONTROL else '#', times[-1] // 1000
answers = [c.post('/api/v1/admin/tsdb/delete_series', form, headers={'Content-Type': 'application/x-www-form-urlencoded'})[0]
           for form in (f'match[]=meter_kwh&extra_label=flat=12{mark}b&end={end}&dry_run=true',
                        f'match[]=meter_kwh{{flat="13"}} {mark} ticket 812&end={end}&dry_run=true')]
after = c.export('meter_kwh')[1]
lost = {key: len(points) - len(after.get(key, {})) for key, points in before.items() if after.get(key) != points}
verdict(bool(lost), f'two dry runs, each bounded to one point, got {answers}; points gone: {lost}')

"""A file has an HA pair's copies, and after them corrections without the replica label, as docs/ha-pairs.md
has them written. `skerry import` must let the later lines win, as the same file does in one request."""
import json
from lib import CONTROL, Cluster, ms, until, verdict

c = Cluster(n=(3, 1, 1, 1), regions=1, init=['--replica-label', 'replica', '--replica-interval', '1m'])
times = [ms() // 1000 * 1000 - 3_600_000 + i * 15000 for i in range(5)]
rows = [dict(metric=dict(__name__='load_kw', meter=f'm{i}', replica=replica), values=[666] * 5, timestamps=[t + offset for t in times])
        for i in range(100) for replica, offset in (('a', 0), ('b', 2000))]
rows += [dict(metric=dict(__name__='load_kw', meter=f'm{i}'), values=[7], timestamps=[times[2]]) for i in range(100)]
body = ''.join(json.dumps(row) + '\n' for row in rows)
assert until(lambda: c.write(f'ready v=1 {ms()}')[0] == 204)
if CONTROL:
    assert c.post('/api/v1/import', body)[0] == 204
else:
    done = c.run('import', '--url', c.url(), input=body)
    assert done[0] == 0, done
series = c.export('load_kw')[1]
assert len(series) == 100, len(series)
lost = sum(points[times[2]] != 7 for points in series.values())
verdict(lost > 0, f'{lost} of 100 corrections are lost, and the earlier value shows')

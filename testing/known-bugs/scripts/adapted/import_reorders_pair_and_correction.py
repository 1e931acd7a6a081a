"""A file has a pair's samples and, after them, corrections without the replica label. The corrections must show, as they do
when the same file is posted to /api/v1/import, which is the control."""
import json
from lib import CONTROL, DATA, Cluster, ms, verdict

c = Cluster(n=(3, 1, 1, 1), regions=2)
assert c.post('/admin/replica-label?interval=1m&name=replica')[0] == 200
start = ms() // 15000 * 15000 - 3_600_000
times = [start + 15000 * i for i in range(200)]
line = lambda labels, values, at: json.dumps({'metric': {'__name__': 'meter_kwh', **labels}, 'values': values, 'timestamps': at}) + '\n'
text = ''.join(line({'device': f'm{i}', 'replica': replica}, [1] * len(times), [t + skew for t in times])
               for i in range(100) for replica, skew in (('a', 0), ('b', 2000)))
text += ''.join(line({'device': f'm{i}'}, [7], [times[100]]) for i in range(100))
if CONTROL:
    done = c.post('/api/v1/import', text)
    assert done[0] == 204, done
else:
    with open(DATA + '/in.jsonl', 'w') as file:
        file.write(text)
    done = c.run('import', DATA + '/in.jsonl', '--url', c.url())
    assert done[0] == 0, done
status, series = c.export('meter_kwh')
assert status == 200 and len(series) == 100, status
lost = sum(points.get(times[100]) != 7 for points in series.values())
verdict(lost > 0, f'the import ended with {done}; {lost} of 100 corrections, the last lines of the file, do not show')

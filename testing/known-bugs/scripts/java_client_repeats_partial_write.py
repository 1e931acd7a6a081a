"""Agents drop what gets 400 and go on with the rest (docs/limits.md), and an acknowledged point shows once.

InfluxDB's official Java client for the 1.x API (org.influxdb:influxdb-java, with enableBatch and default options) does not look
at the status. It goes by the words in `error`: a few phrases of InfluxDB's mean "give up", and all other text means "send it
again". Skerry's `partial write: line 2: ...` has none of them, though the good lines were stored. So the client repeats that
batch at every flush, and holds back all later batches, until 10,000 more points push it out of its buffer.
Each repeat stores the lines without a timestamp once more, and writes the others over any correction made meanwhile.

`Client` below replays what that library sends, and its rule for repeating. One point in the first batch is bad, in one of three
ways. The control leaves that point out.
"""
import json
from lib import CONTROL, Cluster, ms, until, verdict

GIVE_UP = ('unable to parse', 'points beyond retention policy', 'field type conflict', 'database not found',
           'hinted handoff queue not empty', 'authorization failed', 'username required',
           'user is required to write to database', 'user is not authorized to write to database')


class Client:
    """Batches of 1,000 points, sent in order. One that is worth repeating stays first in line."""

    def __init__(self, db):
        self.path, self.queue, self.statuses = f'/write?db={db}&rp=autogen&precision=n&consistency=one', [], []

    def flush(self, lines):
        self.queue.append(lines)
        assert sum(map(len, self.queue)) <= 10_000, 'the real client would begin to drop batches'
        while self.queue:
            status, text = c.post(self.path, '\n'.join(self.queue[0]) + '\n', headers={'Content-Type': 'text/plain; charset=utf-8'})
            assert status in (204, 400), (status, text)
            self.statuses.append(status)
            if status == 400 and not any(words in json.loads(text)['error'] for words in GIVE_UP):
                return
            self.queue.pop(0)


c = Cluster(n=(3, 1, 1, 1), init=['--retention', '30d'])
assert c.post('/admin/limits?max_future=1h')[0] // 100 == 2
now, hour = ms() * 10**6, 3600 * 10**9
bad = dict(malformed=f'meter,m=x,path=C:\\ kwh=1.0 {now}', expired=f'meter,m=x kwh=1.0 {now - 1000 * hour}', ahead=f'meter,m=x kwh=1.0 {now + 5 * hour}')
for name, line in bad.items():
    assert until(lambda: c.post('/write?db=probe', line)[0] == 400, 90), name + ' is not refused'

wrong = {}
for db, line in bad.items():
    client = Client(db)
    readings = lambda flush: [f'meter,m={m} kwh=1.0 {now - flush * 10**9}' for m in range(1000)]
    client.flush(['breaker,id=7 trips=1i', *([] if CONTROL else [line]), *readings(0)[:998]])
    assert client.statuses[0] == (204 if CONTROL else 400), client.statuses
    assert c.post(f'/write?db={db}', f'meter,m=0 kwh=2.0 {now}')[0] == 204  # a correction, by another sender
    for flush in range(1, 8):
        client.flush(readings(flush))

    trips = sum(map(len, c.export(f'breaker_trips{{db="{db}"}}')[1].values()))
    stored = c.export(f'meter_kwh{{db="{db}"}}')[1]
    later = sum(time < now // 10**6 for points in stored.values() for time in points)
    corrected = stored[f'__name__=meter_kwh,db={db},m=0'][now // 10**6]
    if (trips, later, corrected) != (1, 7000, 2):
        wrong[db] = f'one trip is stored {trips} times, {later} of 7000 later points are stored, the correction to 2 reads {corrected}'
verdict(bool(wrong), f'after one bad point: {wrong}' if wrong else 'every good point is stored once, and the correction stands')

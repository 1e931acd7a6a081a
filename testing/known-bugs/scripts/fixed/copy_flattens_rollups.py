"""A copy of rolled-up history keeps only each bucket's last point, and nothing fails.

An export and its import must keep the day's figures once the new cluster has the rule, and be refused with nothing written until then.
A restore --match into another cluster must keep them too, or be refused before it writes anything.
The control sets no rollup, and both must then work.
"""
from lib import CONTROL, DATA, Cluster, ms, q, until, verdict

HOUR = 3_600_000
old = Cluster('old', 9400, n=(3, 1, 1, 1), regions=1, init=['--partition-by', 'zone'])
new = Cluster('new', 9600, n=(3, 1, 1, 1), regions=1, init=['--partition-by', 'site'])
end = ms() // (24 * HOUR) * 24 * HOUR - 6 * 24 * HOUR
# A day of minutely readings: 10 Wh each, and one overvoltage at half past noon.
lines = (f'meter,zone=z,site=s1 wh=10,volts={270 if i == 690 else 230} {end - i * 60_000}' for i in range(1440))
assert old.write('\n'.join(lines))[0] == 204
assert old.post('/admin/flush')[0] == 200
if not CONTROL:
    assert old.post('/admin/retention?period=3d&rollup=1h:2y&grace=1s&confirm=true')[0] == 200
    assert until(lambda: sum(map(len, old.export('meter_wh', rollups='last')[1].values())) < 30, 120, 1), 'nothing was rolled up'


def ask(cluster):
    answers = [cluster.query(e, time=end // 1000)[1] for e in ('sum_over_time(meter_wh[1d])', 'max_over_time(meter_volts[1d])')]
    return [row['value'][1] for a in answers for row in a['data']['result']]


before = ask(old)
assert before == ['14400', '270'], before
copy = DATA + '/all.jsonl'
assert old.run('backup', '--url', old.url(), '--to', DATA + '/backups')[0] == 0
restore = new.run('restore', '--from', DATA + '/backups', '--match', '{__name__!=""}', '--url', new.url(), '--older-erasures', 'ignore')
restored = ask(new)

assert new.post('/api/v1/admin/tsdb/delete_series?' + q(match='{__name__!=""}', request_id='between'))[0] == 204
assert old.run('export', '--url', old.url(), '{__name__!=""}', '-o', copy)[0] == 0
if not CONTROL:
    early = new.run('import', '--url', new.url(), copy)
    assert early[0] != 0 and 'skerry retention' in early[1] and ask(new) == [], early
    assert new.post('/admin/retention?period=3d&rollup=1h:2y&confirm=true')[0] == 200
done = new.run('import', '--url', new.url(), copy)
imported = ask(new)


def is_right(done, after):
    return after == before if done[0] == 0 else not CONTROL and after == [] and '--rollups last' in done[1]


verdict(not (done[0] == 0 and imported == before and is_right(restore, restored)),
        f"the day's energy and peak voltage are {before}; the import {done} left {imported}, and the restore {restore} left {restored}")

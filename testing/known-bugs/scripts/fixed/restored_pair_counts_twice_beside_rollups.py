"""`restore --match` undoes a wrong delete, also where an HA pair's buckets end and its raw samples begin.

A pair scrapes every 15 s for three days, and all but the last day is rolled up. a's last rolled-up sample has b's twin just after its bucket,
which a note in the bucket hides. Without that note the restored scrape would count twice. In --control the timestamps are equal.
"""
from lib import CONTROL, DATA, Cluster, ms, until, verdict

c = Cluster(n=(3, 1, 1, 1), regions=1, init=['--replica-label', 'replica', '--replica-interval', '1m'])
end = ms() // 3_600_000 * 3600
times = range(end - 3 * 86400, end, 15)
lines = [f'm,replica=a v=1 {1000 * (at - 1)}' for at in times] + [f'm,replica=b v=1 {1000 * (at + (-1 if CONTROL else 2))}' for at in times]
assert until(lambda: c.write('\n'.join(lines))[0] == 204, 30)
assert c.post('/admin/flush')[0] == 200
done = c.run('retention', '1d', '--rollup', '1h:30d', '--grace', '1s', '--yes', '--url', c.url())
assert done[0] == 0, done


def count():
    return round(float(c.query('sum_over_time(m_v[10d])', time=end + 3600)[1]['data']['result'][0]['value'][1]))


assert until(lambda: len(next(iter(c.export('m_v', rollups='last')[1].values()))) < len(times) // 2, 240, 1)
before = count()
assert c.run('backup', '--to', DATA + '/backups', '--url', c.url())[0] == 0
assert c.delete('m_v')[0] == 204
done = c.run('restore', '--from', DATA + '/backups', '--match', 'm_v', '--url', c.url())
verdict(done[0] != 0 or not before == count() == len(times), f'{len(times)} scrapes counted as {before}, and after the restore as {count()}: {done}')

"""Eight or more like files are merged (docs/files.md), a delete is purged or says what it waits for,
and the console and status say what is blocked and why.

One byte of one old file is changed in the store. Reads of its time fail by name, as promised. But the planner goes on
choosing the merge that holds this file, ahead of all other work. So no newer file of the region is merged any more,
and a purge of today's points, which needs nothing of that file, never ends. No problem and no cause is listed.
The control damages nothing.
"""
import json, os, shutil
from lib import CONTROL, Cluster, ms, until, verdict
import glob, re

c = Cluster(n=(3, 1, 1, 1), regions=1, opts={'s': '--deletion-delay 1s'})
now = ms()


def flush(at):
    assert c.write('\n'.join(f'meter,customer=c{i}x kw={i} {at}' for i in range(200)))[0] == 204
    assert c.post('/admin/flush')[0] == 200


def stored():
    return glob.glob(c.store + '/regions/0/*.data')


flush(now - 3600_000)
[old] = stored()
c.terminate('s1')
shutil.rmtree(c.dir + '/s1')  # The cached copy would hide the damage.
if not CONTROL:
    content = bytearray(open(old, 'rb').read())
    content[20] ^= 1
    open(old, 'wb').write(content)
c.up()
assert (c.export('meter_kw')[0] == 200) == CONTROL
for second in range(80):
    flush(now + 1000 * second)
assert c.delete('{customer="c7x"}', start=now // 1000)[0] == 204
status, series = c.export('meter_kw', start=now // 1000)
assert status == 200 and len(series) == 199, series
purge = c.post('/api/v1/admin/tsdb/clean_tombstones', timeout=45)[0]
until(lambda: len(stored()) < 30, 10)
listing, problems = c.get('/admin/deletes'), c.get('/admin/problems')
failures = len(re.findall('cannot compact', c.log('s1')))
verdict(len(stored()) >= 30 or purge == 0 and os.path.basename(old) not in json.dumps([listing, problems]),
        f'81 flushes have left {len(stored())} files, after {failures} failed merges. --purge got {purge or "no answer in 45 s"}. '
        f'Problems: {problems}. Deletes: {json.dumps(listing)[:400]}')

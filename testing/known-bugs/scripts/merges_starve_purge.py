"""A delete is purged within a bound, or says what it waits for, and `--purge` purges now.

No fault, no refused write, and the write buffer stays under the 60% at which compactions wait. A sender uses half of its node's
link to the store, so merges have less than they need, and one is always due. A region turns to its purge only when none is,
so one old file of a few hundred bytes is never rewritten. --control sends at under a third of that rate.
"""
import os, time
from lib import CONTROL, Cluster, ENV, bg, ms, req, until, verdict
import collections, re

ENV['SKERRY_JAVA_OPTS'] = '-XX:-AlwaysPreTouch'  # Only to spare the test machine's memory.
c = Cluster(n=(3, 1, 1, 1), regions=1, opts=dict(s='--write-buffer 32MiB --heap 1100MiB --store-upload-limit 4MiB', c='--auto-split off'))
customer, now, sending, statuses, memory = os.urandom(12).hex(), ms(), True, collections.Counter(), [0]
assert c.write(f'meter,customer={customer} kwh=1 {now - 7 * 86400_000}')[0] == 204
assert c.post('/admin/flush')[0] == 200
old_file, = (f'{c.store}/regions/0/{name}' for name in os.listdir(c.store + '/regions/0'))


def metric(name):
    return sum(map(float, re.findall(rf'^skerry_storage_{name}\S* (\S+)$', req(c.http('s1'), 'GET', '/metrics')[1], re.M)))


def send():
    start, request = time.monotonic(), 0
    while sending:  # 2 MB a second
        request += 1
        status, text = c.write('\n'.join(f'event,site=a text="{os.urandom(5000).hex()}" {now + request * 25 + i}' for i in range(25)))
        statuses[status, text[:120]] += 1
        memory.append(metric('memory_bytes') / (32 << 20))
        time.sleep(max(0, start + request * (.4 if CONTROL else .12) - time.monotonic()))


sender = bg(send)
assert until(lambda: metric('compacted_bytes_total') > 0, 120)
assert c.delete(f'{{customer="{customer}"}}')[0] == 204
began = time.monotonic()
status = c.post('/api/v1/admin/tsdb/clean_tombstones', timeout=90)[0]
delete, left, waited = c.get('/admin/deletes')[0], os.path.exists(old_file), time.monotonic() - began
print(f'writes got {dict(statuses)}; memory was over 60% in {sum(m > .6 for m in memory)} of {len(memory)} looks, at most {max(memory):.0%};',
      f'{metric("flushes_total"):.0f} flushes and {metric("compactions_total"):.0f} merges')
sending, began = False, time.monotonic()
until(lambda: c.get('/admin/deletes')[0]['state'] == 'purged', 150, 1)
print(f'{time.monotonic() - began:.0f} s after the sender stopped, the delete is', c.get('/admin/deletes')[0]['state'])
verdict(left, f'after {waited:.0f} s the purge has {status or "no answer"}, the delete is {delete["state"]}, waiting for {delete.get("waiting_for")}, '
              f'and the file with the customer is {"still there" if left else "gone"}')

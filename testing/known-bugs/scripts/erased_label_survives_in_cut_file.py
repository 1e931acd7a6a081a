"""Once a delete is `purged`, no object has the labels of series that have no points left (docs/removing.md: The purge), and a
wholly expired series is never listed (docs/files.md: Retention).

A merge whose output fills up goes on in a second file, which lists the same keys though it has none of their points. A node that
has just started keeps merged files small, so here a rewrite after a restart cuts a 2 MB file. A customer left 20 days ago, and
is then erased with an `end` of 15 days ago. That misses the times of the later files, so the purge copies their keys as they are:
the customer's label stays in the store, and /api/v1/label/customer/values goes on listing it. No later erasure removes it.

With --retention the customer's points expire instead, and it is listed all the same. The control leaves the restart out.
"""
import random
import os, sys
from lib import CONTROL, Cluster, ms, verdict

c = Cluster(n=(3, 1, 1, 1), regions=1)
customer, day, now = 'z' + os.urandom(12).hex(), 86400_000, ms()


def erase(selector, end=None):
    assert c.delete(selector, end=end)[0] == 204
    assert c.post('/api/v1/admin/tsdb/clean_tombstones')[0] == 204


assert c.write('\n'.join(f'meter,customer={name} kwh=1 {now - 20 * day}' for name in [customer, 'other', *range(100)]))[0] == 204
for part in range(6):  # 30 days of one substation
    lines = (f'pmu,substation=s1 hz={random.random()} {now - 30 * day + i * 8640}' for i in range(50_000 * part, 50_000 * (part + 1)))
    assert c.write('\n'.join(lines))[0] == 204
assert c.post('/admin/flush')[0] == 200
if not CONTROL:
    c.terminate('s1')
    c.up()
erase('{customer="other"}')  # any rewrite would do

if '--retention' in sys.argv:
    assert c.post('/admin/retention?period=15d&confirm=true')[0] == 200
else:
    erase(f'{{customer="{customer}"}}', end=(now - 15 * day) // 1000)
    erase(f'{{customer="{customer}"}}')  # even a second erasure, of all time, does not find it
assert c.export(f'{{customer="{customer}"}}') == (200, {})

listed = customer in c.get('/api/v1/label/customer/values')['data']
holders = [name for folder, _, names in os.walk(c.store + '/regions') for name in names
           if '--retention' not in sys.argv and customer.encode() in open(f'{folder}/{name}', 'rb').read()]
verdict(bool(listed or holders), f'{customer} has no points left; listed as a value of `customer`: {listed}; these files have it: {holders}')

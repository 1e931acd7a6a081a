"""After a purge, an erased customer's number can still be read from the store.

Promised: once a delete is purged, no object has the labels of series that have no points left, and the audit holds no erased label in clear.
Happens: a selector with a regular expression stays in the audit for good, in clear. The control erases with "=".
"""
import os
from lib import CONTROL, Cluster, ms, verdict
import glob

c = Cluster(n=(3, 1, 1, 1))
assert c.write(f'm,customer=jane-doe-4711-main v=1 {ms()}')[0] == 204
assert c.delete('{customer="jane-doe-4711-main"}' if CONTROL else '{customer=~"jane-doe-4711-.*"}')[0] == 204
assert c.post('/api/v1/admin/tsdb/clean_tombstones', timeout=120)[0] == 204
states = c.get('/admin/deletes')
left = [os.path.relpath(path, c.store) for path in glob.glob(c.store + '/**', recursive=True) if os.path.isfile(path) and b'jane-doe-4711' in open(path, 'rb').read()]
verdict(bool(left), f'after the purge the name is in {left}; deletes: {str(states)[:200]}')

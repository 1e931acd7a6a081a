"""A late copy of a delete without an id takes nothing once the controller is of this release, whatever the others are.

The nodes leave the previous release one role at a time, and the controller goes back once. --control gives each delete a request_id.
"""
import json
from lib import BIN, CONTROL, DATA, Cluster, ms, q, release, until, verdict

OLD = release()
c = Cluster(n=(3, 1, 1, 2), regions=1, bin=OLD)
now, lost = ms(), []


def switch(id, to):
    c.terminate(id)
    c.bin_of[id] = to
    c.up()


def delete(name, g, id=None):
    path = '/api/v1/admin/tsdb/delete_series?' + q(match=name + '_v', request_id=id or ('ticket' if CONTROL else None))
    return until(lambda: (status := c.post(path, g=g)[0]) != 503 and status, 60, 1)


def write(name, value):
    assert until(lambda: c.write(f'{name} v={value} {now}')[0] == 204, 30)


def late_copy(name, first, late):
    write(name, 1)
    assert delete(name, first) == 204 and c.export(name + '_v') == (200, {})
    write(name, 2)
    status = delete(name, late)
    assert status in (204, 409), status
    if not c.export(name + '_v')[1]:
        lost.append(name)


def influx():
    body = dict(start='1970-01-01T00:00:00Z', stop='2100-01-01T00:00:00Z', predicate='_measurement="smart_meter"')
    return c.post('/api/v2/delete?bucket=grid', json.dumps(body), g='g2')[0]


switch('c1', BIN)
late_copy('old', 'g1', 'g1')
switch('g2', BIN)
late_copy('oldnew', 'g1', 'g2')
late_copy('newold', 'g2', 'g1')
write('retried', 1)
assert [delete('retried', 'g2'), delete('retried', 'g2')] == [204, 204], 'a retry, which storage nodes of the previous release record'

switch('c1', OLD)
assert delete('oldnew', 'g2', 'again') == 204 and c.export('oldnew_v') == (200, {}), 'the previous controller reads what this one stored'
assert c.post('/api/v1/admin/tsdb/clean_tombstones')[0] == 204
switch('c1', BIN)
assert delete('old', 'g2') in (204, 409)
lost += [] if c.export('old_v')[1] else ['old, after a rollback']

assert influx() == 204, 'with no backup, nothing is in doubt'
assert c.run('backup', '--url', c.url(), '--to', DATA + '/backups')[0] == 0
assert influx() == 204 and c.get('/admin/deletes/audit')[0]['doubtful'], 'the audit takes the doubts before the finalize too'
for id in 'l1', 'l2', 'l3', 's1', 'g1':
    switch(id, BIN)
assert until(lambda: c.post('/admin/upgrade/finalize')[0] == 200, 60, 1)
assert influx() == 204 and c.get('/admin/deletes/audit')[0]['doubtful']
verdict(bool(lost), f'late copies took the newer points of {lost}')

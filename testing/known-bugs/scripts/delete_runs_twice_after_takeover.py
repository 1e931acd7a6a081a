"""A delete that has been applied, and only waits out a forgotten storage node's lease, is made a second time if the controller changes.

Promised (docs/controller.md): "a request survives a change of controller"; the audit lists each delete (D13).
In a cluster with followers, a storage node is removed as the runbook says. 150 deletes come at once. When no read shows their points and the listing calls them hidden, the points are written anew,
and the active controller is killed. The deletes that have left the listing are recorded again under new ids: the audit has them twice, and they take the new points.
The control removes no node, so the deletes are answered as soon as they are applied.
"""
from lib import CONTROL, Cluster, bg, ms, until, verdict

COUNT = 150
c = Cluster(n=(3, 2, 2, 1), regions=1, opts={'c': '--followers 1'})
now = ms()


def write(value):
    assert c.write('\n'.join(f'm,id={id} v={value} {now}' for id in range(COUNT)))[0] == 204


def states():
    return {node['id']: node['state'] for node in c.get('/admin/nodes')}


if not CONTROL:
    assert c.post('/admin/nodes/s2/drain')[0] == 200
    c.terminate('s2')
    assert until(lambda: c.post('/admin/nodes/s2/forget')[0] == 200)
[active] = [id for id in ('c1', 'c2') if states()[id] == 'up']
write(1)
calls = [bg(c.delete, f'm_v{{id="{id}"}}') for id in range(COUNT)]
assert until(lambda: c.export('m_v') == (200, {}) and all(delete['state'] == 'hidden' for delete in c.get('/admin/deletes')))
write(2)
assert len(c.export('m_v')[1]) == COUNT
c.kill(active)
for call in calls:
    call.join()
assert all(call.result[0] == 204 for call in calls), {call.result for call in calls}
lines, left = len(until(lambda: c.get('/admin/deletes/audit'))), len(c.export('m_v')[1])
verdict(lines != COUNT or left != COUNT, f'{COUNT} requests made {lines} audit lines, and {left} of {COUNT} points written after they were hidden are left')

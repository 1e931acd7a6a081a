"""Every machine loses power, and one log machine stays dead. `status` must name a remedy that loses nothing, with no controller.

In the control only processes crash, and the other two go on by themselves.
"""
import shutil
from lib import CONTROL, Cluster, ms, until, verdict

c = Cluster(n=(3, 1, 1, 1), regions=2)
now = ms()
assert until(lambda: c.write(f'm v=1 {now}')[0] == 204)
lose = lambda id: c.run('lost-disk', id, '--url', c.url())
assert c.post('/admin/nodes/l3/lost-disk')[0] == 409 and c.post('/admin/nodes/s1/lost-disk')[0] == 404
assert until(lambda: len(c.get('/admin/topics')[0]['in_sync']) == 3)
(c.kill if CONTROL else c.reboot)(*c.ids)
for id in c.ids:
    if id != 'l3':
        c.start(id)
if not CONTROL:
    assert until(lambda: 'skerry lost-disk l3' in c.log('l1'))
    said = until(lambda: 'skerry lost-disk' in (status := c.run('status', '--url', c.url())[1]) and status, 40)
    if not said:
        verdict(True, f'status names no remedy: {c.run("status", "--url", c.url())}')
    assert (done := lose('l3'))[0] == 0 and lose('l3')[0] == 0, done
if not until(lambda: c.write(f'm v=2 {now + 1}')[0] == 204, 40):
    verdict(True, f'no write is taken; l1 says {c.log("l1").splitlines()[-1]}')
if not CONTROL:
    c.start('l3')
    if not until(lambda: not c.alive('l3'), 30):
        verdict(True, 'the lost disk has started again')
    assert 'lost-disk has given up' in c.log('l3'), c.log('l3')
    shutil.rmtree(c.dir + '/l3')
c.up()
found = c.export('m_v')
verdict(found != (200, {'__name__=m_v': {now: 1, now + 1: 2}}), f'the export gives {found}')

"""A node may be stopped once it is drained, and the console shows the cluster as it is.

An operator drains a node on the page, and someone else undrains it and moves a region to it. The table shows that it is up and leads a
region, while the page still says that it "is drained, and may be stopped". --control undrains it on the page.
"""
from browser import Console
from lib import CONTROL, Cluster, until, verdict

c = Cluster(n=(3, 2, 1, 1), regions=2, opts=dict(c='--balance off'))
page = Console(c)
page.click('[data-action=drain][data-subject=s2]')
page.click('#confirm-yes')
assert until(lambda: 'may be stopped' in page.text('#action-note')), page.text('#action-note')
if CONTROL:
    assert until(lambda: page.text('[data-action=undrain]'))
    page.click('[data-action=undrain]')
    assert until(lambda: 'takes work' in page.text('#action-note'))
else:
    assert c.post('/admin/nodes/s2/undrain')[0] == 200
assert until(lambda: c.post('/admin/regions/0/move?to=s2')[0] == 200)
assert until(lambda: page.text('#regions tr[data-key="0"] td:nth-child(3)') == 's2' and page.text('#moves tbody').count('done') >= 2)
note = page.text('#action-note')
verdict('may be stopped' in note, f'the table shows that s2 leads region 0, and the page says "{note}"')

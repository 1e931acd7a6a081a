"""A pair wrote before `skerry replica-label` was set, so its old points have the label as an ordinary one. An export by replica then has two lines with the same labels.

Promised: each series is one line of an export. In the control the label is set first.
"""
from lib import CONTROL, Cluster, ms, q, req, verdict

c = Cluster(n=(3, 1, 1, 1), regions=2)
t = ms() - 600_000
LABEL = '/admin/replica-label?name=replica'
assert not CONTROL or c.post(LABEL)[0] == 200
assert c.write(f'm,replica=a v=10 {t}')[0] == 204
assert c.post(LABEL)[0] == 200
assert c.write(f'm,replica=a v=11 {t + 15_000}')[0] == 204
status, text = req(c.http('g1'), 'GET', '/api/v1/export?' + q(match='m_v{replica="a"}'))
assert status == 200
verdict(len(text.splitlines()) != 1, f'the export has {text.splitlines()}')

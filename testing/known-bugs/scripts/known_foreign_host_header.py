"""A gateway on loopback with no tokens serves requests that name another host, so a web page can read and delete by DNS rebinding.

Promised: a page of another site may not change anything; without tokens, only loopback is trusted.
Happens: after rebinding, a browser sends the page's own name as Host and Origin, and no cross-site mark. The gateway checks only that mark.
The control is a plain cross-site request.
"""
from lib import CONTROL, Cluster, ms, q, verdict

c = Cluster(n=(3, 1, 1, 1))
assert c.write(f'm v=1 {ms()}')[0] == 204
name = f'page.example:{c.http("g1")}'
headers = {'Origin': 'http://' + name, **({'Sec-Fetch-Site': 'cross-site'} if CONTROL else {'Host': name})}
status = c.post('/api/v1/admin/tsdb/delete_series?' + q(match='m_v'), headers=headers)[0]
verdict(not c.export('m_v')[1], f'a delete with {headers} gets {status}; left: {c.export("m_v")[1]}')

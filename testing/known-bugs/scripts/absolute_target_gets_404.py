"""An HTTP/1.1 server must accept a whole URL as a request's target (RFC 9112, 3.2.2).

`POST http://HOST/write HTTP/1.1` gets 404, which senders take as final. The control gives the path alone.
"""
from lib import CONTROL, Cluster, verdict

c = Cluster(n=(3, 1, 1, 1))
status, text = c.post(('' if CONTROL else c.url()) + '/write', 'meter kwh=1')
verdict(status != 204, f'the write got {status} {text.strip()}')

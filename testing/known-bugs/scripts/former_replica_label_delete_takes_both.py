"""After the replica label is ended or renamed, a delete that spares one replica by the former label takes both copies, and that replica cannot be read.

Promised: "what is stored is read as before"; a delete by replica acts on those copies exactly. The control keeps the label.
"""
from lib import *

c = Cluster(n=(3, 1, 1, 1), regions=1, init=['--replica-label', 'replica'])
t = ms() - 600_000
assert c.write(f'm,replica=a v=1 {t}\nm,replica=b v=2 {t + 1000}')[0] == 204
assert CONTROL or c.post('/admin/replica-label?name=none')[0] == 200
read = c.export('m_v{replica="a"}')[1]
status = c.delete('m_v{replica!="a"}')[0]
left = c.export('m_v')[1]
verdict(status == 204 and not left, f'a read of replica a gave {read}; the delete of the others got {status} and left {left}')

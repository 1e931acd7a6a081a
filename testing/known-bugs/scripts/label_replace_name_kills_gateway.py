"""No one query stops the others (P8), and a query that needs too much memory gets 422.

label_replace and label_join are charged for the new value only, though each series gets a new copy of all its labels
and of the new label's name. With a name of 16,000 characters and 200,000 meters that is 3.2 GB, so a gateway with the
default heap exits. The data is ordinary, and the query needs only a read token. The control's name is short.
"""
import time
from lib import CONTROL, Cluster, ms, verdict

c = Cluster(n=(3, 1, 1, 1), small=False, opts={'l': '--small', 'c': '--small', 's': '--write-buffer 64MiB'})
at = ms()
assert c.write('\n'.join(f'meter,site=s1,id=m{i} kw=1 {at}' for i in range(200000)))[0] == 204
assert c.query('count(meter_kw)', time=at / 1000)[1]['data']['result'][0]['value'][1] == '200000'
name = 'n' * (10 if CONTROL else 16000)
status, answer = c.query(f'count(label_replace(meter_kw, "{name}", "1", "", ""))', time=at / 1000, timeout='100s')
time.sleep(2)
died = {id: c.p[id].returncode for id in c.ids if not c.alive(id)}
assert died or status in (200, 400, 422), (status, answer)
verdict(bool(died), f'the query got {status}; dead nodes and their exit codes: {died}')

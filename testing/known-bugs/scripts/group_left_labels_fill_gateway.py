"""Promised: no one query stops the others (P8), and a query that needs too much memory gets 422.

The labels that group_left copies to each series are charged to no budget. Joining 200,000 meters with
one info series whose labels come to 16 KB builds 3.2 GB of labels, so a gateway with the default
heap runs out of memory and exits. The control's labels are 10 bytes each.
"""
import time
from lib import CONTROL, Cluster, ms, verdict

c = Cluster(n=(3, 1, 1, 1), small=False, opts={'l': '--small', 'c': '--small', 's': '--write-buffer 64MiB'})
at = ms()
assert c.write('\n'.join(f'meter,site=s1,id=m{i} kw=1 {at}' for i in range(200000)))[0] == 204
names = [f'note{i}' for i in range(4)]
notes = ','.join(f'{name}={"x" * (10 if CONTROL else 4000)}' for name in names)
status, text = c.write(f'site,site=s1,{notes} info=1 {at}')
assert status == 204, text
print(str(c.query(f'count(meter_kw * on (site) group_left ({",".join(names)}) site_info)', timeout='100s'))[:200])
time.sleep(2)
died = {id: c.p[id].returncode for id in c.ids if not c.alive(id)}
verdict(bool(died), f'dead nodes and their exit codes: {died}')

"""The last write wins (W9), and a missing file fails a read but never changes an answer (R2).

In 0.8.0 a point without the replica label is flushed, and replica a overwrites it. The first file is missing from the store during the upgrade,
just as the settlement and a merge want it, and is put back. All reads work again. A delete of replica a then passes over that file, so the overwritten value returns.
The script also holds if the delete is refused. --control leaves the file in place.
"""
import os, shutil, time
from lib import BIN, CONTROL, DATA, Cluster, ms, pass_through, release, release_0_8, until, verdict
import glob

c = Cluster(n=(3, 1, 1, 1), regions=1, init=['--replica-label', 'replica'], bin=release_0_8())
at = ms()


def flush(line):
    assert until(lambda: c.write(line)[0] == 204, 30)
    assert c.post('/admin/flush')[0] == 200


flush(f'meter kw=1 {at}')
[first] = glob.glob(c.store + '/regions/0/*.data')
flush(f'meter,replica=a kw=2 {at}')
c.kill('s1')
shutil.rmtree(c.dir + '/s1')  # The cached copy would hide the fault.
if not CONTROL:
    os.rename(first, DATA + '/away')
pass_through(c, release())
c.down()
c.bin = BIN
c.up()
for n in range(10):
    flush(f'other v={n} {at + n}')
time.sleep(3)
if not CONTROL:
    os.rename(DATA + '/away', first)
assert until(lambda: c.export('meter_kw') == (200, {'__name__=meter_kw': {at: 2}}), 30), c.export('meter_kw')
time.sleep(5)
status, _ = c.delete('meter_kw{replica="a"}')
after = c.export('meter_kw')
assert after[0] == 200, after
verdict(status == 204 and bool(after[1]), f'2 had overwritten 1; the delete of the 2 got {status}, and an export gives {after[1]}')

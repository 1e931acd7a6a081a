"""Once a delete has succeeded no read shows its points (D6), and a missing file never changes an answer (R2).

A pair's file is missing from the store for a few seconds, while a bad reading is deleted. The delete gets 204 without searching it.
Once the file is back, b's sample of that scrape shows, as in pair_twin_uncovered. The script also holds if the delete fails. --control leaves the file in place.
"""
import glob, os, shutil
from lib import CONTROL, DATA, Cluster, ms, until, verdict

c = Cluster(n=(3, 1, 1, 1), regions=1, init=['--replica-label', 'replica'])
t0 = ms() // 1000 - 3600
lines = [f'meter,replica={r} kw={9999 if n == 10 else n} {1000 * (t0 + 15 * n + late)}' for n in range(20) for r, late in (('a', 0), ('b', 2))]
assert until(lambda: c.write('\n'.join(lines))[0] == 204, 30)
assert c.post('/admin/flush')[0] == 200
[file] = glob.glob(c.store + '/regions/0/*.data')
away = file if CONTROL else DATA + '/away'
c.kill('s1')
shutil.rmtree(c.dir + '/s1')  # The cached copy would hide the fault.
os.rename(file, away)
c.up()
status, _ = c.delete('meter_kw', t0 + 150, t0 + 150, timeout=20)
os.rename(away, file)
assert until(lambda: c.export('meter_kw')[0] == 200, 30)
[after] = c.export('meter_kw')[1].values()
verdict(status == 204 and 9999 in after.values(), f'the delete of the reading 9999 got {status}, and the highest is now {max(after.values())}')

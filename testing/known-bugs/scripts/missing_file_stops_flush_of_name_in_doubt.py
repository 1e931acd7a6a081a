"""No one request or sender stops the others (P8).

A region has lost a file, and a db then spells one of its names in a second way. Only that file can say whether the two clash,
so the region cannot flush until the file is back or given up. --control gives it up.
"""
import glob
import os
import shutil
from lib import CONTROL, Cluster, ms, req, until, verdict

c = Cluster(n=(3, 1, 1, 1), regions=1)
store = c.store.removeprefix('file://')
assert until(lambda: c.write(f'grid_power,site=a max=1 {ms()}')[0] == 204, 30)
assert c.post('/admin/flush')[0] == 200
c.kill('s1')
file, = glob.glob('regions/*/*.data', root_dir=store)
os.remove(f'{store}/{file}')
shutil.rmtree(c.dir + '/s1')
if CONTROL:
    os.makedirs(os.path.dirname(f'{store}/cluster/lost/{file}'))
    open(f'{store}/cluster/lost/{file}', 'w').close()
c.start('s1')
assert until(lambda: c.write(f'grid,site=b power_max=2 {ms()}')[0] == 204, 30)
status = req(c.http('g1'), 'POST', '/admin/flush?timeout=15s', timeout=30)[0]
verdict(status != 200, f'the flush got {status}; status names the file: {file in c.run("status", "--url", c.url())[1]}')

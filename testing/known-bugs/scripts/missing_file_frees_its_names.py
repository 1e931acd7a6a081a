"""Two spellings of one series never overwrite each other (C12).

The only file of a series is missing while a second spelling of it is flushed. The flush goes on, so that writes do, and gives that
spelling the name. The file is then put back. --control puts it back before the second spelling comes.
"""
import glob
import os
import shutil
from lib import CONTROL, DATA, Cluster, ms, until, verdict

c = Cluster(n=(3, 1, 1, 1), regions=1)
at = ms()


def store(line):
    assert until(lambda: c.write(f'{line} {at}')[0] == 204, 30)
    assert until(lambda: c.post('/admin/flush')[0] == 200, 30)


store('grid_power max=1')
c.kill('s1')
file, = glob.glob(c.store.removeprefix('file://') + '/regions/*/*.data')
os.rename(file, DATA + '/aside')
shutil.rmtree(c.dir + '/s1')
if CONTROL:
    os.rename(DATA + '/aside', file)
c.start('s1')
store('grid power_max=2')
if not CONTROL:
    os.rename(DATA + '/aside', file)
status, series = c.export('{__name__=~"grid_.+"}')[:2]
assert status == 200
verdict(len(series) != 2, f'two spellings wrote 1 and 2; stored: {series}')

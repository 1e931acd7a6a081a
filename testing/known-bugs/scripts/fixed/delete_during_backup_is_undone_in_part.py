"""A wrong delete that is made while a backup runs cannot be undone in the regions that the backup copies afterwards.

A proxy before the gateway holds the backup's first listing of a region's manifests meanwhile. --control deletes just after the backup.
"""
import threading
from lib import CONTROL, DATA, Cluster, StoreProxy, ms, until, verdict

c = Cluster(n=(3, 1, 1, 1), regions=1)
assert until(lambda: c.write('\n'.join(f'meter,customer={n} kwh=1 {ms()}' for n in range(10)))[0] == 204, 30)
link, once, flushed, deleted = StoreProxy(c.port + 93, c.http('g1')), threading.Lock(), [], []


def delete():
    with once:
        if not deleted:
            deleted.append(c.delete('meter_kwh')[0])


def rule(method, path):
    if '/admin/flush' in path:
        flushed.append(path)
    elif flushed and 'manifest' in path and not CONTROL:
        delete()


link.rule = rule
done = c.run('backup', '--url', f'http://127.0.0.1:{link.port}', '--to', DATA + '/backups')
if CONTROL:
    delete()
assert done[0] == 0 and deleted == [204], (done, deleted)
code, text = c.run('restore', '--url', c.url(), '--match', 'meter_kwh', '--from', DATA + '/backups')
back = len(c.export('meter_kwh')[1])
assert code == 0 and (back == 10 or 'while the backup ran' in text), text
verdict(back != 10, f'{back} of the 10 series from before the backup come back')

"""A backup beside constant purges makes no progress if one region's files take over 10 minutes to copy.

Each read of a data file waits while a customer is erased. Once the backup has a firm hold, libfaketime moves the storage node's clock on by 11 minutes,
and the purge replaces the file under the backup again. --control moves it by 5 minutes.
"""
import glob, os, queue, threading
from lib import BIN, CONTROL, DATA, Cluster, StoreProxy, bg, ms, spawn, until, verdict

c, offset = Cluster(n=(3, 1, 1, 1), regions=1, start=False), DATA + '/offset'


def set_clock(seconds):
    with open(offset + '.new', 'w') as file:
        file.write(f'+{seconds}')
    os.replace(offset + '.new', offset)


set_clock(0)
c.env_of['s1'] = dict(LD_PRELOAD=glob.glob('/usr/lib/*/faketime/libfaketimeMT.so.1')[0], FAKETIME_TIMESTAMP_FILE=offset,
                      FAKETIME_CACHE_DURATION='1', FAKETIME_FORCE_MONOTONIC_FIX='0', NO_FAKE_STAT='1')
c.up()
assert until(lambda: c.write('\n'.join(f'meter,customer={i} kwh=1 {ms()}' for i in range(1000)))[0] == 204, 30)
link, reads = StoreProxy(c.port + 93, c.http('g1')), queue.Queue()


def slow(method, path):
    if method == 'GET' and '.data' in path:
        reads.put(go := threading.Event())
        go.wait()


link.rule = slow
backup = spawn([BIN, 'backup', '--url', f'http://127.0.0.1:{link.port}', '--to', DATA + '/backups'], DATA + '/backup.log')
for customer in range(20):
    go, files = reads.get(timeout=60), glob.glob(c.store + '/regions/**/*.data', recursive=True)
    assert c.delete(f'{{customer="{customer}"}}')[0] == 204
    purge = bg(c.post, '/api/v1/admin/tsdb/clean_tombstones')
    if glob.glob(c.store + '/**/*-firm', recursive=True):
        assert until(lambda: 'after a backup' in str(c.get('/admin/deletes')), 30)
        set_clock(300 if CONTROL else 660)
        gone = bool(until(lambda: not all(map(os.path.exists, files)), 20))
        verdict(gone, f'the file that the backup is copying under a firm hold is gone: {gone}')
    purge.join()
    go.set()
raise AssertionError('the backup took no firm hold')

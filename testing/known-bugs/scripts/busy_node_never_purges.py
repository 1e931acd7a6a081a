"""One region's backlog does not starve the others (P8), and a delete is purged or says what it waits for.

Senders give some regions of a node more than its flushes can store, so its write buffer stays over 60% full. No
rewrite starts on the node for as long as that lasts. So the purge of one customer, in a region that nobody writes to
and whose only file has a few kB, does not end, and names no cause. In the control the senders are under the store's rate.
"""
import os, threading, time
from lib import CONTROL, Cluster, bg, ms, q, until, verdict
import glob

c = Cluster(n=(3, 1, 1, 1), regions=8, init=['--partition-by', 'site'],
            opts={'s': '--write-buffer 16MiB --store-upload-limit 2MiB --deletion-delay 1s', 'c': '--balance off'})
sites = {c.get('/admin/locate?' + q(series=f'meter_kw{{site="s{i}"}}'))['region']: f's{i}' for i in range(100)}
quiet = sites.pop(0)
assert c.write('\n'.join(f'meter,site={quiet},customer=c{i}x kw=1 {ms()}' for i in range(100)))[0] == 204
assert c.delete(f'{{site="{quiet}",customer="c7x"}}')[0] == 204
[holder] = glob.glob(c.store + '/regions/0/*.data')
stop, taken = threading.Event(), []


def send(site):
    while not stop.wait(1 if CONTROL else 0):
        taken.append(c.write('\n'.join(f'event,site={site} text="{os.urandom(500).hex()}" {ms() * 100 % 10**12 + i}' for i in range(50)))[0])


for site in list(sites.values()) * 2:
    bg(send, site)
time.sleep(10)
purge = bg(c.post, '/api/v1/admin/tsdb/clean_tombstones', timeout=150)
rewritten = until(lambda: not os.path.exists(holder), 75)
[delete] = c.get('/admin/deletes')
assert taken.count(204) > 20, taken[-20:]
stop.set()
start = time.monotonic()
purge.join()
verdict(not rewritten and not delete['waiting_for'],
        f'within 75 s of --purge the file was {"" if rewritten else "not "}rewritten, and the delete was {delete["state"]}, waiting for {delete["waiting_for"]}. '
        f'The purge got {purge.result[0]}, {time.monotonic() - start:.0f} s after the senders stopped')

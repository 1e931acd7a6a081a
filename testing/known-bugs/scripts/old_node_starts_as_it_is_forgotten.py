"""`upgrade --finalize` is refused while old nodes run.

A gateway of 0.5.0 is down during the upgrade, so the operator forgets it. It starts while the forgetting waits for a slow store, which then
deletes the record that this start made. Finalizing succeeds though it runs. --control starts it just after it is forgotten.
"""
import os, threading, time, urllib.parse
from lib import BIN, CONTROL, Cluster, bg, until, verdict

c = Cluster(n=(3, 1, 1, 2), regions=1, s3=True, bin=os.environ['SKERRY_LAST_BIN'])
c.down()
c.bin_of = {id: BIN for id in c.ids if id != 'g2'}
c.ids.remove('g2')
c.up()
assert c.post('/admin/upgrade/finalize')[0] == 409
waiting, released = threading.Event(), threading.Event()


def slow(method, path):
    if not CONTROL and 'prefix=c/formats/nodes/&' in urllib.parse.unquote(path) + '&' and not released.is_set():
        waiting.set()
        released.wait(60)


c.proxy.rule = slow
forgetting = bg(until, lambda: c.post('/admin/nodes/g2/forget')[0] == 200)
assert until(lambda: waiting.is_set() or forgetting.result)
c.start('g2')
assert until(lambda: c.ready('g2'))
released.set()
forgetting.join(20)
status, text = c.post('/admin/upgrade/finalize')
time.sleep(7)
verdict(status == 200 and c.ready('g2'), f'finalizing gets {status} {" ".join(text.split())[:200]}; 7 s later the gateway of 0.5.0 is ready: {c.ready("g2")}')

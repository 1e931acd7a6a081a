"""Once every node runs the new release, `upgrade --finalize` succeeds (docs/runbook.md, Upgrade).

Under 0.5.0, a gateway was started twice by mistake under a founder's id, and stopped. The founder then starts on the new release, like all
other nodes. Level records go by id and start number, but each role counts its own starts, so the gateway's record passes for the latest.
--control gives the mistaken gateway another id, and forgets it.
"""
import os
from lib import BIN, CONTROL, Cluster, req, spawn, until, verdict

LAST = os.environ['SKERRY_LAST_BIN']
c = Cluster(n=(3, 1, 1, 1), regions=1, bin=LAST, start=False)
for _ in range(2):
    wrong = spawn([LAST, 'gateway', '--id', 'g9' if CONTROL else 'l3', '--store', c.store, '--dir', c.dir + '/wrong', '--small',
                   '--listen', '127.0.0.1:9480'], c.dir + '/logs/wrong.log')
    assert until(lambda: req(9480, 'GET', '/-/healthy')[0] == 200), c.log('wrong')
    wrong.kill()
    wrong.wait()
c.bin = BIN
c.up()
finalize = lambda: c.run('upgrade', '--finalize', '--url', c.url())
forgot = c.post(f'/admin/nodes/{"g9" if CONTROL else "l3"}/forget')
code, text = finalize()
if code == 0:
    verdict(False, text)
c.terminate('l3')
c.up()
verdict(True, f'{text}; forget: {forgot}; after a restart of l3: {finalize()}')

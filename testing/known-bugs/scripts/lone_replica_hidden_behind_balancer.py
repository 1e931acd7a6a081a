"""Every acknowledged sample of a lone sender shows, and a rolling upgrade changes no answer.

One replica sends a reading every 2.5 s, stamped in whole seconds, and a load balancer deals its requests to a new and an old gateway in turn.
Reads take the two halves for two senders, and hide all that went through the new gateway, also after the finalize.
--jitter: it polls every 15 s instead, and stamps each reading up to 3 s late. About one in a thousand is hidden.
--control: both gateways are upgraded first. SKERRY_LAST_BIN is 0.5.0's launcher.
"""
import random
import os, sys
from lib import BIN, CONTROL, Cluster, ms, until, verdict

c = Cluster(n=(3, 1, 1, 2), regions=1, bin=os.environ['SKERRY_LAST_BIN'], init=['--replica-label', 'replica'], start=False)
c.bin_of = {id: BIN for id in c.ids if id != 'g2' or CONTROL}
c.up()
t0 = ms() // 1000 * 1000 - 86_400_000
late = random.Random(1).randrange
times = [t0 + 15_000 * n + late(3000) for n in range(4000)] if '--jitter' in sys.argv else [t0 + 2500 * n // 1000 * 1000 for n in range(100)]
for n, t in enumerate(times):
    assert until(lambda: c.write(f'meter,job=j,replica=a kwh={n} {t}', ('g1', 'g2')[n % 2])[0] == 204, 30)
c.terminate('g2')
c.bin_of['g2'] = BIN
c.up()
assert until(lambda: c.post('/admin/upgrade/finalize')[0] // 100 == 2, 30)
[shown] = c.export('meter_kwh')[1].values()
verdict(sorted(shown) != times, f'one sender had {len(times)} samples acknowledged, and {len(shown)} show after the finalize')

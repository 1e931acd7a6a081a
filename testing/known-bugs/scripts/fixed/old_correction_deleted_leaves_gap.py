"""A query shows the other replica's samples where the first leaves a gap (docs/ha-pairs.md).

b scrapes 2 s after a. On 0.8.0 a correction replaces a sample of a's. After the finalize the correction is deleted, and that
scrape then showed nothing, though b has it. --control deletes it before the upgrade.
"""
import time
from lib import BIN, CONTROL, Cluster, ms, pass_through, release, release_0_8, until, verdict

c = Cluster(n=(3, 1, 1, 1), regions=1, bin=release_0_8(), init=['--replica-label', 'replica'])
at = ms() - 3_600_000
assert until(lambda: c.write('\n'.join(f'meter,replica={r} kw={n} {at + 15_000 * n + 2000 * (r == "b")}' for n in range(6) for r in 'ab'))[0] == 204, 30)
assert c.write(f'meter kw=99 {at + 30_000}')[0] == 204 and c.post('/admin/flush')[0] == 200
assert not CONTROL or c.delete('meter_kw{replica=""}')[0] == 204
pass_through(c, release(), BIN)
time.sleep(10)
assert CONTROL or c.delete('meter_kw{replica=""}')[0] == 204
shown = list(c.export('meter_kw')[1]['__name__=meter_kw'].values())
verdict(shown != list(range(6)), f'scrapes 0 to 5 show as {shown}')

"""Times whose rollups have expired open again, "if no other rule that may match its series has been added" (docs/rollups.md).

The rule is the manual's, {__name__=~"meter_.+"}. A longer rule is added for billing_total, which it cannot match. The manual's steps
then no longer open the meters' history. The control adds no such rule."""
import time
from urllib.parse import urlencode
from lib import CONTROL, Cluster, ms, until, verdict

METERS = '{__name__=~"meter_.+"}'
c = Cluster(n=(3, 1, 1, 1), regions=1)


def rule(match, period, **more):
    done = c.post('/admin/retention?' + urlencode(dict(match=match, period=period, grace='1s', confirm='true', **more)))
    assert done[0] == 200, done
    time.sleep(5)


rule(METERS, '30d', rollup='1h:2y')
if not CONTROL:
    rule('billing_total', '7y')
rule(METERS, '30d', rollup='none')
rule(METERS, '1y')
line = f'meter kwh=1 {ms() - 100 * 86_400_000}'
until(lambda: c.write(line)[0] == 204, 8, 1)
status, text = c.write(line)
verdict(status != 204, f'a point of 100 days ago got {status} {text.strip()}')

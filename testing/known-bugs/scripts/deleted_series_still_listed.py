"""After a delete's 204 no read shows what it took, and look-ups do not name a series that has no points left.

A customer has a reading in each of two months, and two deletes take one month each. Exports, and look-ups without a
range, then show nothing of the customer. But a look-up for a day between the two readings lists its series and label
values, until the purge. The control takes both months with one delete.
"""
import json
from lib import CONTROL, Cluster, ms, q, verdict

DAY = 86400
c = Cluster(n=(3, 1, 1, 1), regions=1)
first = ms() // 1000 - 60 * DAY
second = first + 31 * DAY
assert c.write('\n'.join(f'bill,customer={name} kwh=1 {at * 1000}' for name in ('gone', 'kept') for at in (first, second)))[0] == 204
for start, end in [(first, second)] if CONTROL else [(first - DAY, first + DAY), (second - DAY, second + DAY)]:
    assert c.delete('{customer="gone"}', start=start, end=end)[0] == 204
assert c.export('{customer="gone"}') == (200, {})
assert c.get('/api/v1/label/customer/values')['data'] == ['kept']
span = q(match='bill_kwh', start=first + 10 * DAY, end=first + 11 * DAY)
listing = [path for path in ('series', 'label/customer/values', 'status/tsdb') if 'gone' in json.dumps(c.get(f'/api/v1/{path}?{span}')['data'])]
verdict(bool(listing), f'the customer has no point left, and these look-ups name it: {listing}')

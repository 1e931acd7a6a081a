"""Bad data never gets 5xx, and a selector that matches nothing gives an empty answer.

With --partition-by site, the gateway hashes the value that a selector asks for as if it were a stored key, whose
lengths fit two bytes. A value of 16,384 bytes or more fails the request with 500. In a list of alternatives it takes
the other sites' answer with it. The control's value has 16,000 bytes.
"""
from lib import CONTROL, Cluster, ms, q, verdict

c = Cluster(n=(3, 1, 1, 1), init=['--partition-by', 'site'])
at = ms()
assert c.write(f'meter,site=s1 kw=1 {at}')[0] == 204
value = 'x' * (16000 if CONTROL else 20000)
form = {'Content-Type': 'application/x-www-form-urlencoded'}
assert len(c.query('meter_kw{site="s1"}', time=at / 1000)[1]['data']['result']) == 1
selector = 'meter_kw{site=~"s1|%s"}' % value
statuses = {'query': c.query(selector, time=at / 1000)[0]}
for path in ('series', 'labels', 'export'):
    statuses[path] = c.post('/api/v1/' + path, q(match=selector), headers=form)[0]
statuses['delete_series'] = c.post('/api/v1/admin/tsdb/delete_series', q(match='meter_kw{site="%s"}' % value), headers=form)[0]
verdict(any(status not in (200, 204, 400, 422) for status in statuses.values()), f'the answers were {statuses}')

"""Up to 65,536 deletes with 4 MiB of selectors can await their purge, their number costs reads little, and one should "put many
selectors in one request" (docs/removing.md). No request or query stops the others (P8).

Each region compiles every pending selector for itself, and keeps the result outside every budget. Here a storage node with
default settings leads 80 regions, as in the brief. 30 deletes of 1,000 selectors each, 0.7 MiB in all, get 204. The next query
kills the node with OutOfMemoryError, and so does the first query after each restart, since the deletes are durable.

With --exact the selectors are 75,000 plain ones such as {id="2000017"}, under 1 MiB, and the node is restarted once: each
region then decodes a copy of its own. The control makes one delete of 1,000 selectors.
"""
import sys
from lib import CONTROL, Cluster, bg, ms, q, until, verdict

exact = '--exact' in sys.argv
c = Cluster(n=(3, 1, 1, 1), regions=80, start=False)
small = c.command
c.command = lambda id: [word for word in small(id) if id != 's1' or word != '--small']  # the default heap, 1.5 GiB
c.up()
assert c.write('\n'.join(f'meter,id={1000000 + i} kwh=1 {ms()}' for i in range(4000)))[0] == 204

selector = '{id="%d"}' if exact else '{id=~"%d(-spare.*)?"}'
taken = 0
for batch in range(1 if CONTROL else 75 if exact else 30):
    form = q(match=[selector % (2000000 + 1000 * batch + i) for i in range(1000)])
    status, text = c.post('/api/v1/admin/tsdb/delete_series', form, headers={'Content-Type': 'application/x-www-form-urlencoded'})
    taken += status == 204
    if status != 204:  # refusing more is a fair answer
        print('delete', batch, 'got', status, text)
        break
if exact:
    c.terminate('s1')

deaths = []
for attempt in range(1 if exact else 2):
    if not c.alive('s1'):
        c.start('s1')
    asking = bg(until, lambda: not c.alive('s1') or c.query('count(meter_kwh)')[0] == 200, 75, 1)
    until(lambda: not asking.is_alive() or not c.alive('s1'), 75)
    if not c.alive('s1'):
        deaths.append(f"exit {c.p['s1'].poll()}: {c.log('s1').strip().splitlines()[-1][:80]}")
verdict(bool(deaths), f'after {taken} deletes, plain queries ended the storage node {len(deaths)} times {deaths}')

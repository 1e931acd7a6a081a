"""The count that retention shows before it drops points leaves out the series of a second spelling, which go too. The control has one spelling."""
import json

from lib import CONTROL, Cluster, ms, verdict

c = Cluster(n=(3, 1, 1, 1), regions=1)
t = ms() - 7_200_000
assert c.post('/admin/retention?period=forever&match=g_p_max&confirm=true')[0] == 200 and c.post('/admin/retention?period=1h&confirm=true')[0] == 200
assert c.write(f'g_p,k=1 max=1 {ms()}')[0] == 204 and c.write(f'g_p,k=2 max=2 {t}' if CONTROL else f'g,k=2 p_max=2 {t}')[0] == 204
count = lambda: sum(map(len, c.export('{__name__=~"g_p.*"}')[1].values()))
before = count()
told = sum(d['count']['points'] for d in json.loads(c.post('/admin/retention?match=g_p_max&remove=true&dry_run=true')[1])['drops'])
assert c.post('/admin/retention?match=g_p_max&remove=true&confirm=true')[0] == 200
verdict(told != before - count(), f'the dry run said that {told} points would go, and {before - count()} went')

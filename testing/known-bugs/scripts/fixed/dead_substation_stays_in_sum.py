"""With the lookback that the README advises for meters, a substation that reports each second counts for 20 minutes after it falls silent.

The lookback must be the meters' alone. The control sets none.
"""
from lib import CONTROL, Cluster, ms, verdict

c = Cluster(n=(3, 1, 1, 1), regions=1)
now = ms() // 1000 * 1000
lines = [f'sub,site=live mw=50 {now - s * 1000}' for s in range(1800)] + [f'sub,site=dead mw=95 {now - s * 1000}' for s in range(19 * 60, 1800)]
assert c.write('\n'.join([*lines, f'meter,site=live kw=3 {now - 14 * 60_000}']))[0] == 204
assert CONTROL or c.run('lookback', '20m', '--match', '{__name__=~"meter_.*"}', '--url', c.url())[0] == 0
ask = lambda query: [row['value'][1] for row in c.query(query, time=now // 1000)[1]['data']['result']]
load, meters = ask('sum(sub_mw)'), ask('sum(meter_kw)')
verdict(load != ['50'] or meters != ([] if CONTROL else ['3']), f'19 minutes after one of two substations fell silent, the load is {load} MW, and the meters have {meters} kW')

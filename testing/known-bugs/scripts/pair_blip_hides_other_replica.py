"""Each scrape that either replica of a pair took shows once, to within one at each change of replica (docs/writing.md, "HA pairs").

The clocks agree, and b scrapes 3 s after a. A gauge is 0, but for a blip that only a's last scrape before an outage sees. And `up` is 1, but
for a's first scrape after the outage. Both are taken for counters with skewed clocks, and two minutes of b's samples never show.
--control: no blip and no failed scrape.
"""
from lib import CONTROL, Cluster, ms, verdict

c = Cluster(n=(3, 1, 1, 1), regions=1, init=['--replica-label', 'replica'])
t0 = (ms() - 3_600_000) // 1000 * 1000
for n in range(60):
    for r in 'b' if 20 < n < 40 else 'ab':
        odd = r == 'a' and not CONTROL
        assert c.write(f'm,replica={r} alarm={int(odd and n == 20)},up={int(not (odd and n == 40))} {t0 + 15_000 * n + 3000 * (r == "b")}')[0] == 204
missing = {}
for name in 'm_alarm', 'm_up':
    [points] = c.export(name)[1].values()
    missing[name] = sorted(set(range(60)) - {(t - t0) // 15_000 for t in points})
later = c.query('m_alarm', time=(t0 + 15_000 * 20 + 110_000) / 1000)[1]['data']['result'][0]['value'][1]
verdict(any(len(each) > 2 for each in missing.values()), f'of 60 scrapes, these do not show: {missing}. 110 s after the blip the alarm reads {later}')

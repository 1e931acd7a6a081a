"""The manual's billing command charges a meter's whole register after one estimate that was too high.

`increase` takes a fall for a restart. The recipe of docs/billing.md must give 310 kWh, and that of 0.8.0 must give the same or be refused.
The control's estimate is too low.
"""
from lib import CONTROL, DATA, Cluster, verdict
import csv, os

DAY = 86_400_000
c = Cluster(n=(3, 1, 1, 1), regions=1)
start = 1_767_222_000_000  # 2026-01-01T00:00:00+01:00
assert c.write('\n'.join(f'meter,site=s1 kwh={48_000 + 10 * d} {start + d * DAY}' for d in range(32)))[0] == 204
# The clerk replaces the reading of 15 January, which was 48,140, by an estimate. The next real reading is 48,150.
assert c.write(f'meter,site=s1 kwh={48_139 if CONTROL else 48_151} {start + 14 * DAY}')[0] == 204


def bill(function):
    code, said = c.run('export', '--url', c.url(), '--query', function + '(meter_kwh{site="s1"}[step()] anchored)', '--timezone', 'Europe/Berlin', '--step', '1mo',
                       '--start', '2026-02-01T00:00:00+01:00', '--end', '2026-02-01T00:00:00+01:00', '-o', f'{DATA}/{function}.csv')
    return float(next(csv.DictReader(open(f'{DATA}/{function}.csv')))['value']) if code == 0 else said


new, old = bill('delta'), bill('increase')
refused = not CONTROL and 'use delta' in str(old) and not os.path.exists(DATA + '/increase.csv')
verdict(new != 310 or not (old == 310 or refused), f'the register rose by 310 kWh in January; delta gave {new!r}, and increase {old!r}')

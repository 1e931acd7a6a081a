"""The manual's billing command, on a meter that reports every 15 minutes, with the README's lookback of 20m. The meter misses two readings,
at 23:45 and 00:00 of one month's end. "The months add up to the year exactly".
In the control the same two readings are missed a day earlier."""
import csv, datetime, zoneinfo
from lib import CONTROL, DATA, Cluster, verdict


def berlin(*date):
    return int(datetime.datetime(*date, tzinfo=zoneinfo.ZoneInfo('Europe/Berlin')).timestamp())


c = Cluster(n=(3, 1, 1, 1), init=['--partition-by', 'site', '--lookback', '20m'])
first, last = berlin(2025, 1, 1), berlin(2026, 1, 1)
gap = berlin(2025, 6, 30) if CONTROL else berlin(2025, 7, 1)
assert c.write('\n'.join(f'meter,site=s1,meter=m1 kwh={(t - first) // 900 * 10} {t}000'
                         for t in range(first, last + 1, 900) if t not in (gap - 900, gap)))[0] == 204


def bill(step, start):
    code, said = c.run('export', '--url', c.url(), '--query', 'increase(meter_kwh{site="s1"}[step()] anchored)', '--timezone', 'Europe/Berlin',
                       '--step', step, '--start', start, '--end', '2026-01-01T00:00:00+01:00', '-o', DATA + '/bills.csv')
    assert code == 0, said
    return sum(float(row['value']) for row in csv.DictReader(open(DATA + '/bills.csv'))), [line for line in said.splitlines() if not line.startswith('exported')]


months, warnings = bill('1mo', '2025-02-01T00:00:00+01:00')
year, _ = bill('12mo', '2026-01-01T00:00:00+01:00')
verdict(months != year, f'the twelve months add up to {months:.0f} kWh, and the year is {year:.0f}; warnings: {warnings}')

"""The recipe by meter gives NaN if the register fell (docs/billing.md).

A meter reads 100 and then 500 at one site, and 200 and then 300 at the next, all in January. The fall lies between two series, and stays above
the month's first reading. --control has the same readings at one site.
"""
import re, subprocess
from lib import BIN, CONTROL, DATA, ENV, Cluster, until, verdict

c = Cluster(n=(3, 1, 1, 1), regions=1)
JANUARY_2 = 1_767_312_000_000
sites = 'aaaa' if CONTROL else 'aabb'
lines = (f'meter,meter=m,site={site} kwh={kwh} {JANUARY_2 + day * 86_400_000}' for day, (site, kwh) in enumerate(zip(sites, (100, 500, 200, 300))))
body = '\n'.join(lines)
assert until(lambda: c.write(body)[0] == 204, 30)
[recipe] = [block for block in re.findall(r'```sh\n(.*?)```', open('docs/billing.md').read(), re.S) if '-o by-meter.csv' in block]
months = '--timezone Europe/Berlin --format csv --step 1mo --start 2026-02-01 --end 2026-02-01'
subprocess.run(['bash', '-ec', f'skerry() {{ "$BIN" "$@" --url {c.url()}; }}\n{recipe}'], cwd=DATA, env={**ENV, 'BIN': BIN, 'MONTHS': months}, check=True)
[bill] = open(DATA + '/by-meter.csv').read().splitlines()[1:]
verdict('NaN' not in bill, f'the bill is {bill}')

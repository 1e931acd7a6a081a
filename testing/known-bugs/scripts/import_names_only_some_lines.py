"""`skerry import` names only some of the lines that it left out.

Promised (docs/commands.md): "It names each line that was left out, and then exits with 1."

What happens: it prints the gateway's answer, which lists 100 causes and then "and 149 more". One request carries
thousands of lines, so the operator cannot tell which series are missing.

--control has 40 bad lines in place of 1,000.
"""
import json
from lib import CONTROL, Cluster, DATA, ms, until, verdict
import re

c = Cluster(init=['--retention', '1d'])
bad = range(1, 81 if CONTROL else 2001, 2)
with open(DATA + '/in.jsonl', 'w') as file:
    for line in range(1, 2001):
        print(json.dumps(dict(metric={'__name__': 'm', 'line': str(line)}, values=[1], timestamps=[ms() - (10**9 if line in bad else 0)])), file=file)
assert until(lambda: c.write(f'old v=1 {ms() - 10**9}')[0] == 400)  # retention is in force

code, text = c.run('import', DATA + '/in.jsonl', '--url', c.url())
named = {int(number) for number in re.findall(r'line (\d+)', text)}
verdict(code != 1 or not named >= set(bad), f'exit {code}; {len(named & set(bad))} of the {len(bad)} lines that were left out are named')

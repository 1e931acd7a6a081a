"""A range query with a small answer gets 422 for lack of memory, and is not spilled: 'which meters went over 253 V this week'.
Control: the same answer is asked for through a label_replace that changes nothing, and is then spilled."""
import json
from lib import CONTROL, Cluster, ms, verdict

c = Cluster(n=(3, 1, 1, 1), init=['--partition-by', 'site'], opts={'g': '--query-memory 256MiB'})
METERS, WEEK = 2000, 7 * 86400
start = ms() // 60_000 * 60 - WEEK - 60
lines = [f'meter,site=s{m % 50},meter=m{m} voltage={volts} {(start + m * 300 + at) * 1000}' for m in range(METERS) for at, volts in ((0, 230), (60, 260), (120, 230))]
assert c.write('\n'.join(lines))[0] == 204
expression = 'label_replace(meter_voltage > 253, "unused", "", "", "")' if CONTROL else 'meter_voltage > 253'
status, answer = c.query(expression, start=start, end=start + WEEK, step=60)
if status != 200:
    verdict(True, f'{expression}, whose answer has {METERS} points, got {status} {answer.strip()}')
points = sum(len(series['values']) for series in answer['data']['result'])
verdict(points != METERS, f'{expression} gave {points} of {METERS} points, in {len(json.dumps(answer)) >> 10} KiB')

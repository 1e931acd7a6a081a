"""Series without a partition label were written with `replica` before and after it became the replica label.
Both operands give the same 20 label sets, so their difference must have 20 series.
The control gives every series the partition label, which keeps old and new in one region."""
from lib import CONTROL, Cluster, ms, verdict

c = Cluster(n=(3, 1, 1, 1), regions=8, init=['--partition-by', 'site'])
T = ms() // 1000 - 60


def write(seconds, value):
    site = ',site=s1' if CONTROL else ''
    assert c.write('\n'.join(f'node,instance=i{i}{site},replica={r} kwh={value} {seconds}000' for i in range(20) for r in 'ab'))[0] == 204


def ask(expression):
    status, answer = c.query(expression, time=T)
    if status in (400, 422):
        verdict(False, f'refused: {answer}')
    return {(row['metric']['instance'], row['metric'].get('replica')) for row in answer['data']['result']}


write(T - 86400, 1)
assert c.post('/admin/replica-label?interval=1m&name=replica')[0] == 200
write(T, 5)
today, yesterday = 'node_kwh{replica="a"}', 'node_kwh offset 1d'
both = ask(today) & ask(yesterday)
assert len(both) == 20, both
joined, new = ask(f'{today} - {yesterday}'), ask(f'{today} unless {yesterday}')
verdict(joined != both or bool(new), f'the operands share 20 label sets; `-` gives {len(joined)} series and `unless` gives {len(new)}')

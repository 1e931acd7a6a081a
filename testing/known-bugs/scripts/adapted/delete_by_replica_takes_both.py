"""A delete that spares one replica by its label takes that replica's samples too. --control: the same by an ordinary label."""
from lib import CONTROL, Cluster, ms, verdict

c = Cluster(n=(3, 1, 1, 1), init=['--replica-label', 'replica', '--replica-interval', '1m'])
label, now = 'copy' if CONTROL else 'replica', ms() - 600_000
assert c.write('\n'.join(f'p,{label}={r} v={n} {now + 15_000 * n}' for n in range(10) for r in 'ab'))[0] == 204
status = c.delete(f'p_v{{{label}!="a"}}')[0]
left = sum(map(len, c.export('p_v')[1].values()))
verdict(left < 10, f'the delete got {status}, and {left} points are left')

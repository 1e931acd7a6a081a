"""A partition label is accepted as the replica label, and three sites' points read back as one. --control: the label `replica`."""
from lib import CONTROL, Cluster, ms, verdict

c = Cluster(n=(3, 1, 1, 1), init=['--partition-by', 'site'])
setting = c.post('/admin/replica-label?interval=1m&name=' + ('replica' if CONTROL else 'site'))[0]
now = ms()
assert c.write('\n'.join(f'm,site={site} v=1 {now}' for site in ('north', 'south', 'west')))[0] == 204
stored = c.export('m_v')[1]
verdict(len(stored) != 3, f'the setting got {setting}; stored: {list(stored)}')

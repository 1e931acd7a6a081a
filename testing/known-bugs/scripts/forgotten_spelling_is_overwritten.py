"""Two spellings of one series never overwrite each other (C12).

A region's lasting memory is full. Between the two spellings it gets 35,000 other names, and forgets the first.
This is what remains of spellings_cap_merges_series. --control sends 5,000 other names.
"""
from lib import CONTROL, Cluster, ms, until, verdict

c = Cluster(n=(3, 1, 1, 1), regions=1)
at = ms()


def flood(word, lines):
    for line in range(lines):
        assert until(lambda: c.write(f'{word}_{line} ' + ','.join(f'f{n}=1' for n in range(5000)) + f' {at}')[0] == 204, 30)


flood('before', 10)
assert c.write(f'grid_power max=1 {at}')[0] == 204
flood('between', 1 if CONTROL else 7)
assert c.write(f'grid power_max=2 {at}')[0] == 204
series = c.export('{__name__=~"grid_.+"}')[1]
verdict(len(series) != 2, f'two spellings wrote 1 and 2; stored: {series}')

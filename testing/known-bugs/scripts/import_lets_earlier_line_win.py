"""The last write to a series and timestamp wins, and a label with an empty value is no label (docs/writing.md).

`skerry import` sends over four lanes at once, and keeps a series in order by choosing its lane from the labels as the file spells them.
One series that is spelled in two ways takes two lanes, which race. So a correction further down loses to the line that it corrects,
and the command exits 0. Here the first lines have "phase":"", as an empty column of a table gives; or a file of corrections
already has the label that --extra-label adds to all.
The control spells each series in one way.
"""
import json
from lib import CONTROL, Cluster, DATA, ms, verdict

c = Cluster(n=(3, 1, 1, 1))
now, METERS = ms(), 1000


def save(name, *parts):
    with open(f'{DATA}/{name}', 'w') as file:
        for metric, value, labels in parts:
            for m in range(METERS):
                print(json.dumps({'metric': {'__name__': metric, 'm': str(m), **labels}, 'values': [value], 'timestamps': [now]}), file=file)
    return f'{DATA}/{name}'


empty, site = {} if CONTROL else {'phase': ''}, {} if CONTROL else {'site': 's1'}
imports = dict(empty_label=[save('one.jsonl', ('empty_label', 1, empty), ('empty_label', 2, {}))],
               extra_label=['--extra-label', 'site=s1', save('old.jsonl', ('extra_label', 1, {})), save('new.jsonl', ('extra_label', 2, site))])
stale = {}
for metric, words in imports.items():
    done = c.run('import', '--url', c.url(), *words)
    assert done[0] == 0, done
    series = c.export(metric)[1]
    assert len(series) == METERS, len(series)
    stale[metric] = sum(points != {now: 2} for points in series.values())
verdict(any(stale.values()), f'both imports exit 0; of {METERS} series, these many have the earlier value: {stale}')

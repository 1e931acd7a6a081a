"""A whole restore does not silently undo a delete that nobody followed with `delete --purge`. --control purges.

It must stop, and each of the two options that it names must do what it says.
"""
from lib import CONTROL, DATA, Cluster, ms, until, verdict

c = Cluster(n=(3, 1, 1, 1), regions=1)
assert until(lambda: c.write(f'meter,customer=jane kwh=1 {ms()}\nmeter,customer=other kwh=2 {ms()}')[0] == 204, 30)
assert c.run('backup', '--url', c.url(), '--to', DATA + '/backups')[0] == 0
assert c.delete('{customer="jane"}')[0] == 204
assert not CONTROL or c.post('/api/v1/admin/tsdb/clean_tombstones', timeout=120)[0] == 204
c.down()


def restore(name, *options):
    """What it said, and the series of the new cluster, or None if it stopped."""
    code, text = c.run('restore', '--from', DATA + '/backups', '--store', f'{DATA}/{name}-store', *options)
    if code:
        return text, None
    restored = Cluster(name, n=(3, 1, 1, 1), store=f'{DATA}/{name}-store')
    status, series = restored.export('meter_kwh')
    restored.down()
    assert status == 200 and 'other' in str(series), series
    return text, list(series)


text, series = restore('plain')
if series is not None:
    verdict('jane' in str(series), f'the restore exits with 0, says {text[-300:]!r}, and has {series}')
assert '--keep-deletes' in text and '--undo-deletes' in text, text
kept, undone = restore('kept', '--keep-deletes')[1], restore('undone', '--undo-deletes')[1]
verdict(not kept or 'jane' in str(kept) or 'jane' not in str(undone), f'the restore stopped; with --keep-deletes it has {kept}, and with --undo-deletes {undone}')

"""A gzip body of several members gets 204, and only its first member is stored, if the next one's header is cut or damaged.

Promised (docs/writing.md, Statuses): 204 means that every point is synced and readable, and a body that cannot be decoded gets 400
and stores nothing. `skerry import` names what it leaves out and exits 1 (docs/commands.md).

Here a sender spools gzip members into one file and posts it. In one case there is a line feed between two members, in one a block of
zeros (as a power cut leaves), and in one the second member has one wrong bit in its header. The JDK's GZIPInputStream takes anything
after a member that is not a sound header for the end of the data. `skerry import` of such a file exits 0 in the same way.

--control: the members are whole and adjacent.
"""
import gzip
import json
from lib import CONTROL, Cluster, DATA, ms, verdict

c = Cluster()
T = ms() - 60_000
DAMAGE = dict(line_feed=lambda second: b'\n' + second, zeros=lambda second: bytes(512) + second, one_bit=lambda second: b'\x1e' + second[1:])
lost = []


def stored(metric):
    return sum(map(len, c.export(metric)[1].values()))


def two_members(line, damage):
    first, second = (gzip.compress(''.join(map(line, range(start, start + 100))).encode()) for start in (0, 100))
    return first + (second if CONTROL else damage(second))


for name, damage in DAMAGE.items():
    body = two_members(lambda n: f'{name} v={n} {T + n}\n', damage)
    status = c.post('/write?precision=ms', body, headers={'Content-Encoding': 'gzip'})[0]
    if status == 204 and stored(name + '_v') != 200:
        lost.append(f'{name}: 204 with {stored(name + "_v")} of 200 points stored')
    assert status == 204 or not CONTROL

with open(DATA + '/export.jsonl.gz', 'wb') as file:
    file.write(two_members(lambda n: json.dumps(dict(metric=dict(__name__='imported'), values=[n], timestamps=[T + n])) + '\n', DAMAGE['one_bit']))
code, output = c.run('import', file.name, '--url', c.url())
if code == 0 and stored('imported') != 200:
    lost.append(f'skerry import: exit 0 with {stored("imported")} of 200 points stored')
verdict(bool(lost), '; '.join(lost) or 'no success hid a loss')

r"""Selectors mean what they mean in Prometheus, and a delete takes the series that its selector matches.

The engine's Unicode tables are old. Letters and signs added since 2012 are in no class such as \pL or \p{Sc}, and
have no other case. So reads leave series out, and a delete of the series whose town is *not* all letters also takes
towns that are written in Georgian capitals or with a character of today's standard Chinese list.
The control has only older letters and signs. A 400 for these expressions would count as holding.
"""
from lib import CONTROL, Cluster, ms, verdict
import unicodedata

towns = ['Tbilisi', 'თბილისი', '北京'] + ([] if CONTROL else ['ᲗᲑᲘᲚᲘᲡᲘ', '\U0002C029水'])
signs = ['€', '$'] + ([] if CONTROL else ['₺', '₽'])
assert all(town.isalpha() for town in towns) and all(unicodedata.category(sign) == 'Sc' for sign in signs)
c = Cluster(n=(3, 1, 1, 1))
at = ms()
assert c.write('\n'.join([f'meter,town={town} kw=1 {at}' for town in towns + ['test_17']] + [f'tariff,unit={sign} price=1 {at}' for sign in signs]))[0] == 204


def values(selector):
    status, series = c.export(selector)
    assert status in (200, 400), series
    return {key.split('=')[-1] for key in series} if status == 200 else None


assert values('meter_kw') == {*towns, 'test_17'}
wrong = {}
for selector, expected in ((r'meter_kw{town=~`\pL+`}', set(towns)), (r'tariff_price{unit=~`\p{Sc}`}', set(signs)),
                           ('meter_kw{town=~`(?i)თბილისი`}', {town for town in towns if town.lower() == 'თბილისი'})):
    if (got := values(selector)) not in (expected, None):
        wrong[selector] = sorted(expected ^ got)
status = c.delete(r'meter_kw{town!~`\pL+`}')[0]
assert status in (204, 400), status
lost = sorted(set(towns) - values('meter_kw'))
verdict(bool(wrong or lost), f'reads left out {wrong}; a delete of the towns that are not all letters got {status}, and also took {lost}')

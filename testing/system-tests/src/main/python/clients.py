"""What each kind of client sends and asks."""
import time
from bodies import STALE
from lib import ms, q
from model import Client
from promql import OVER

HOUR, DAY = 3_600_000, 86_400_000


class Fleet(Client):
    """Devices that report on a grid of times, come and go, send late, and are corrected."""

    def __init__(self, name, devices, interval, fields, protocols, revisions=0, deletes=False, pause=.15, extra=0):
        super().__init__(name)
        self.interval, self.fields, self.protocols, self.revisions, self.with_deletes, self.pause, self.extra = interval, fields, protocols, revisions, deletes, pause, extra
        self.sites, self.born = max(20, devices // 12), 0
        self.devices = [self.device() for _ in range(devices)]
        self.first = self.now = ms() // interval * interval - 12 * interval
        self.late, self.sent = [], []
        self.panels = [(self.shape(fields, [30_000, 60_000], [{}, {}, {'zone': 'z1'}]), self.r.choice([None, None, *range(revisions)])) for _ in range(5)]

    def device(self):
        self.born += 1
        site = self.r.randrange(self.sites)
        return tuple(sorted(dict(site=f's{site}', zone=f'z{site % 5}', device=f'd{self.born}', **{f'l{i}': f'a-long-label-value-{self.born % (i + 3)}' for i in range(self.extra)}).items()))

    def old(self, n):
        devices = self.r.sample(self.devices, min(n, len(self.devices)))
        back = self.r.choice([3, 10, 1000])
        return [(d, f, max(self.first, self.now - self.r.randrange(back) * self.interval), self.value()) for d in devices for f in self.r.sample(self.fields, self.r.randint(1, len(self.fields)))]

    def step(self):
        r, x = self.r, self.r.random()
        site = {'site': dict(r.choice(self.devices))['site']}
        top = r.choice([None, *range(self.revisions + 1)]) if self.revisions else None
        if self.now + self.interval <= ms():
            self.now = max(self.now + self.interval, (ms() - 12 * self.interval) // self.interval * self.interval)
            r.shuffle(self.devices)
            points = [(d, f, self.now, self.value()) for d in self.devices if r.random() < .98 for f in self.fields]
            if r.random() < .3:
                points += [(self.devices[0], f, self.now, STALE) for f in self.fields if 'remote' in self.protocols]
                self.devices[0] = self.device()
            if r.random() < .15:
                self.late.append(points[:len(points) // 5])
                points = points[len(points) // 5:]
            for i in range(0, len(points), 1000):
                self.write(points[i:i + 1000])
            self.sent = self.sent[-20:] + [points[:200]]
        elif x < .03 and self.late:
            self.write(self.late.pop(0))
        elif x < .06 and self.sent:
            self.write(r.choice(self.sent))
        elif x < (.3 if self.revisions else .1):
            self.write(self.old(r.choice([1, 5, 60])), r.randint(0, self.revisions))
        elif x < .32 and self.with_deletes and r.random() < .5:
            start = r.randrange(self.first, self.now + 1)
            self.delete(r.choice([site, site, {'zone': 'z2'}, {'device': dict(r.choice(self.devices))['device']}]), start, r.choice([self.now, start + 5 * self.interval]))
        elif x < .45:
            exact = r.random() < .4
            match, start = r.choice([(site, self.first), ({}, self.now - 3 * self.interval), ({'device': dict(r.choice(self.devices))['device']}, self.first)])
            self.check_export(match, start, self.now, None if exact else top, exact)
        elif x < .8:
            shape, top = r.choice(self.panels)
            end = ms() // 10_000 * 10_000 + 10_000
            self.check_query(*shape, end - 200_000, end, 10_000, top)
        elif x < .93:
            self.check_query(*self.shape(self.fields, [20_000, 60_000, 300_000], [{}, {}, {'zone': 'z3'}]), 0, ms() - r.choice([0, 0, 7000]), 0, top)
        else:
            self.check_query(*self.shape(self.fields, [60_000], [site])[:4], None, None, self.first, self.now, 15_000, top)

    def parts(self):
        return [lambda z=z, exact=exact: self.check_export({'zone': f'z{z}'}, 0, ms() + DAY, None, exact) for z in range(5) for exact in {False, bool(self.revisions)}]


class Pairs(Client):
    """Replica a scrapes at T, b at T + 1 s. b never misses; a has outages, and may send its backlog later."""
    protocols, pause, EVERY = ('remote', 'remote', 'lines'), .15, 5000

    def __init__(self, name):
        super().__init__(name)
        self.devices = [(('device', f'd{i}'), ('site', f's{i % 30}'), ('zone', f'z{i % 5}')) for i in range(90)]
        self.first = self.now = ms() // self.EVERY * self.EVERY - 20 * self.EVERY
        self.down, self.backlog = 0, []
        self.panels = [self.r.choice(['sum_over_time', 'count_over_time', 'max_over_time', None]) for _ in range(3)]

    def place(self, labels, revision):  # layers: b -2, a -1, a correction 0, its revisions above
        replica = dict(labels).get('replica')
        return tuple(p for p in labels if p[0] != 'replica'), {'a': -1, 'b': -2, None: revision}[replica]

    def joined(self, series, top):
        """{time: allowed values}. Of the two times of a scrape, the one with the higher layer shows. None: in doubt."""
        out = {}
        for t, layers in self.cells[series].items():
            if t % self.EVERY == 0 or t - 1000 not in self.cells[series]:
                both = [(u, {k: v for k, v in self.cells[series].get(u, {}).items() if v != {None} and (top is None or k <= top)}) for u in (t, t + 1000)]
                if any(len(v) > 1 for _, layers in both for v in layers.values()):
                    out[t] = out[t + 1000] = None
                elif best := [(max(layers), u, layers[max(layers)]) for u, layers in both if layers]:
                    for rank, u, allowed in best:
                        if rank >= 0 or rank == max(best)[0]:
                            out[u] = allowed
        return out

    def touch(self, series, t):
        self.views.pop(series, None)

    def view(self, series, top):
        views = self.views.setdefault(series, {})
        if top not in views:
            shown = sorted(self.joined(series, top).items())
            views[top] = [t for t, v in shown if v], [next(iter(v)) for t, v in shown if v], [t for t, v in shown if not v]
        return views[top]

    def check_joined(self, match, top):
        if (found := self.read_export(match, 0, ms() + DAY, max_revision=top)) is None:
            return False
        bad = [f'{s} at {t} is {v}, not {allowed}; {self.story[s, t][-4:]}' for s in self.select(None, match) for t, allowed in self.joined(s, top).items()
               for v in [found.pop((s, t, None), None)] if allowed and v not in allowed]
        if bad := bad + [f'{key}={v} should be hidden; {self.story[key[:2]][-4:]}' for key, v in found.items()]:
            self.wrong(f'joined export {match} max_revision={top}: {len(bad)} points, as {bad[:2]}')
        return True

    def step(self):
        r, x, top = self.r, self.r.random(), self.r.choice([None, None, 0, 1])
        site = {'site': f's{r.randrange(30)}'}
        if self.now + self.EVERY + 1000 <= ms():
            self.now += self.EVERY
            a, b = ([(tuple(sorted(d + (('replica', name),))), 'v', self.now + lag, self.value()) for d in self.devices] for name, lag in (('a', 0), ('b', 1000)))
            self.down = self.down - 1 if self.down else r.choice([0] * 8 + [3, 6])
            if self.down:
                self.backlog += a
            for points in r.sample([b, [] if self.down else a], 2):
                self.write(points, insist=True)
        elif x < .02 and not self.down:
            backlog, self.backlog = self.backlog, []
            self.write(backlog if r.random() < .6 else [], insist=True)
        elif x < .12 and self.cells:
            chosen = [(s, r.choice(times)) for s in r.sample(list(self.cells), 4) if (times := self.view(s, None)[0])]
            self.write([(s[0], 'v', t, self.value()) for s, t in chosen], r.randint(0, 2), True)
        elif x < .13:
            start = r.randrange(self.first, self.now + 1, self.EVERY)
            self.delete(site, start, start + r.randint(1, 6) * self.EVERY - 1)
        elif x < .3:
            self.check_export(r.choice([site, {'zone': 'z1'}]), 0, ms() + DAY, None, True)
        elif x < .55:
            self.check_joined(r.choice([site, {'zone': 'z2'}]), top)
        else:
            end = ms() // 10_000 * 10_000
            self.check_query('v', {}, r.choice(self.panels), 30_000, 'sum', 'zone', end - 200_000, end, 10_000, top)

    def parts(self):
        return [lambda: self.check_export({}, 0, ms() + DAY, None, True), lambda: self.check_joined({}, None), lambda: self.check_joined({}, 0)]


class Rolled(Client):
    """A year of readings with revisions, whose raw period shrinks month by month, so that rollups are made amid the faults."""
    pause, EVERY = .3, 3 * HOUR

    def __init__(self, name):
        super().__init__(name)
        self.devices = [(('device', f'd{i}'), ('site', f's{i}'), ('zone', f'z{i % 3}')) for i in range(12)]
        self.today, self.raw, self.filled, self.changed = ms() // DAY * DAY, 370, 0, time.time()

    def step(self):
        r, x = self.r, self.r.random()
        if self.filled < 360:
            self.filled += 60
            self.write([(d, 'v', self.today - self.filled * DAY + i * self.EVERY, self.value()) for d in self.devices for i in range(60 * 8) if r.random() < .97], insist=True)
        elif time.time() > self.changed + 25 and self.raw > 90 and not any(g[0] > time.time() for g in self.ghosts):
            self.raw -= 70
            while self.call('retention', 'POST', '/admin/retention?' + q(period=f'{self.raw}d', rollup='1d:5y', grace='1s', confirm='true', match=f'{{__name__="{self.name}_v"}}').replace('match%5B%5D', 'match'))[0] in (503, 504, 0, -1):
                pass
            self.changed = time.time()
        elif x < .3:
            oldest = self.today - min(self.raw - 2, 360) * DAY
            self.write([(r.choice(self.devices), 'v', oldest + i * self.EVERY, self.value()) for i in r.sample(range(100), 20)], r.randint(0, 2), True)
        elif x < .32:
            start = self.today - r.randrange(4, 360) * DAY
            self.delete({'site': f's{r.randrange(12)}'}, start + 1, start + r.choice([1, 3]) * DAY)
        else:
            self.check_query('v', {}, r.choice([*OVER, 'increase']), r.choice([DAY, 10 * DAY]), 'sum', r.choice(['zone', 'site']), self.today - 360 * DAY, self.today, 10 * DAY)

    def parts(self):
        def whole(function):
            before = self.count['query 200']
            self.check_query('v', {}, function, DAY, None, None, self.today - 360 * DAY, self.today, DAY)
            return self.count['query 200'] > before

        def rolled():
            found = self.read_export({}, 0, ms(), rollups='last')
            self.count['points rolled away'] = sum(len(self.view(s, None)[0]) for s in self.cells) - len(found or ())
            return found
        return [lambda f=f: whole(f) for f in ('sum_over_time', 'count_over_time', 'last_over_time')] + [rolled]


CLIENTS = dict(
    revised=lambda: Fleet('revised', 150, 3000, ['kw', 'kwh'], ('lines', 'remote', 'json'), revisions=3),
    erased=lambda: Fleet('erased', 120, 3000, ['kw', 'kwh'], ('lines', 'remote', 'json'), revisions=2, deletes=True),
    wide=lambda: Fleet('wide', 900, 10_000, ['a', 'b'], ('lines',), pause=.4),
    remote=lambda: Fleet('remote', 900, 10_000, ['v'], ('remote',), pause=.4, extra=8),
    culled=lambda: Fleet('culled', 400, 5000, ['v'], ('lines', 'remote'), deletes=True, pause=.3),
    pairs=lambda: Pairs('pairs'), rolled=lambda: Rolled('rolled'))

"""A client that owns its series, records what it sends and gets, and keeps for each point the values that its answers allow."""
import bisect, collections, gzip, json, multiprocessing, random, time, traceback
from bodies import STALE, json_lines, lines, remote_write
from lib import DATA, ms, q, req, until
from options import OPTIONS
from promql import AGG, OVER, extrapolated

GATEWAYS, LOOKBACK = (9400, 9402), 60_000
FORM = {'Content-Type': 'application/x-www-form-urlencoded'}
mp = multiprocessing.get_context('fork')
stop, last_check, idle = mp.Event(), mp.Event(), mp.Semaphore(0)
clock = lambda: time.strftime('%T') + f'.{ms() % 1000:03}'


class Client:
    """cells[(labels, field)][time][layer] is the set of allowed values, where None is no point."""
    with_deletes, protocols, revisions = False, ('lines', 'remote', 'json'), 0

    def __init__(self, name):
        self.name, self.r = name, random.Random(f'{OPTIONS.seed}{name}')
        self.cells, self.count, self.ghosts, self.views = collections.defaultdict(dict), collections.Counter(), [], {}
        self.history = open(f'{DATA}/history-{name}.jsonl', 'w', buffering=1)
        self.story, self.number, self.panels = collections.defaultdict(list), 0, []

    def call(self, kind, method, path, body=None, headers={}, timeout=60, note=None):
        self.port, began, self.number = self.r.choice(GATEWAYS), time.time(), self.number + 1
        at = clock()
        status, text = req(self.port, method, path, body, timeout, headers)
        took = time.time() - began
        self.count[f'{kind} {status}'] += 1
        self.count[f'longest {kind} ms'] = max(self.count[f'longest {kind} ms'], int(took * 1000))
        self.history.write(json.dumps(dict(n=self.number, at=at, ms=int(took * 1000), port=self.port, kind=kind, path=path, note=note, status=status, answer=text[:300] if status not in (200, 204) else len(text))) + '\n')
        if kind == 'write' and took > 30:
            self.wrong(f'P4: a write took {took:.1f} s and got {status}')
        if status not in (200, 204, 503, 504, 0, -1):
            self.wrong(f'{kind} got {status}: {path} {note} {text[:300]}')
        if status in (-1, 503):
            time.sleep(.5)
        return status, text

    def wrong(self, text):
        self.count['WRONG'] += 1
        if self.count['WRONG'] <= 6:
            print(f'{clock()} WRONG {self.name} #{self.number} via {self.port}: {text}', flush=True)

    def value(self):
        kind = self.r.random()
        return self.r.randrange(1, 10 ** 6) / 10 if kind < .8 else float(self.r.randrange(10 ** 5)) if kind < .9 else self.r.randrange(10 ** 9) if kind < .95 else self.r.random() * 1e5

    def place(self, labels, revision):
        return labels, revision

    def write(self, points, revision=0, insist=None):
        if not points:
            return
        insist = self.r.random() < .6 if insist is None else insist
        protocol = self.r.choice(self.protocols)
        if protocol == 'lines' and any(p[3] == STALE for p in points):
            protocol = 'remote'
        path, encode, headers = dict(lines=('/write?precision=ms&', lines, {}), json=('/api/v1/import?', json_lines, {}),
                                     remote=('/api/v1/write?', remote_write, {'Content-Encoding': 'snappy', 'Content-Type': 'application/x-protobuf'}))[protocol]
        body = encode(self.name, points)
        if protocol != 'remote' and self.r.random() < .3:
            body, headers = gzip.compress(body, 1), {'Content-Encoding': 'gzip'}
        while True:
            patience = .3 if not insist and self.r.random() < .03 else 60
            status, _ = self.call('write', 'POST', path + q(revision=revision or None), body, headers, patience, len(points))
            if status in (204, 504, 0):
                self.apply(points, revision, status)
            if status == 204 or not insist or status not in (503, 504, 0, -1):
                return status

    def apply(self, points, revision, status):
        self.ghosts = [g for g in self.ghosts if g[0] > time.time()]
        given = {}
        for labels, field, t, v in points:
            labels, layer = self.place(labels, revision)
            given[(labels, field), t, layer] = v
        if OPTIONS.plant:
            given.popitem()
        for key, v in given.items():
            series, t, layer = key
            layers = self.cells[series].setdefault(t, {})
            layers[layer] = {v} | {g[1][key] for g in self.ghosts if key in g[1]} if status == 204 else layers.get(layer, {None}) | {v}
            self.story[series, t].append((self.number, layer, v, status))
            self.touch(series, t)
        self.count['points acknowledged' if status == 204 else 'points in doubt'] += len(given)
        if status == 0:  # after a broken connection it may overtake what is sent within 30 s
            self.ghosts.append((time.time() + 30, given))

    def touch(self, series, t):
        for (times, values, doubts), top in ((v, k) for k, v in self.views.get(series, {}).items()):
            i = bisect.bisect_left(times, t)
            if times[i:i + 1] == [t]:
                del times[i], values[i]
            if t in doubts:
                doubts.remove(t)
            allowed = self.shown(self.cells[series].get(t, {}), top)
            if len(allowed) > 1:
                bisect.insort(doubts, t)
            elif allowed != {None}:
                times.insert(i, t)
                values.insert(i, next(iter(allowed)))

    def delete(self, match, start, end):
        if OPTIONS.no_deletes:
            return
        path, began = '/api/v1/admin/tsdb/delete_series?' + q(match=self.selector(None, match), start=f'{start / 1000:.3f}', end=f'{end / 1000:.3f}', request_id=f'{self.name}-{self.number}'), time.time()
        while (status := self.call('delete', 'POST', path)[0]) != 204:
            if status not in (503, 504, 0, -1):
                return
        ghosts = [g[1] for g in self.ghosts if g[0] > began]
        for series in self.select(None, match):
            for t in [t for t in self.cells[series] if start <= t <= end]:
                layers = self.cells[series][t]
                for layer in layers:
                    layers[layer] = {None} | {g[series, t, layer] for g in ghosts if (series, t, layer) in g}
                self.story[series, t].append((self.number, 'delete'))
                self.touch(series, t)

    def selector(self, field, match):
        inner = [f'{k}="{v}"' for k, v in match.items()]
        return f'{self.name}_{field}{{{",".join(inner)}}}' if field else '{' + ','.join([f'__name__=~"{self.name}_.+"'] + inner) + '}'

    def select(self, field, match):
        return [s for s in self.cells if field in (None, s[1]) and all(pair in s[0] for pair in match.items())]

    def shown(self, layers, top):
        allowed = set()
        for layer in sorted(layers, reverse=True):
            if top is None or layer <= top:
                allowed |= layers[layer] - {None}
                if None not in layers[layer]:
                    return allowed
        return allowed | {None}

    def view(self, series, top):
        views = self.views.setdefault(series, {})
        if top not in views:
            views[top] = times, values, doubts = [], [], []
            for t, layers in sorted(self.cells[series].items()):
                if len(allowed := self.shown(layers, top)) > 1:
                    doubts.append(t)
                elif allowed != {None}:
                    times.append(t)
                    values.append(next(iter(allowed)))
        return views[top]

    def read_export(self, match, start, end, **more):
        status, text = self.call('export', 'GET', '/api/v1/export?' + q(match=self.selector(None, match), start=f'{start / 1000:.3f}', end=f'{end / 1000:.3f}', **more))
        if status != 200:
            return None
        found = {}
        for row in map(json.loads, text.splitlines()):
            if 'metric' in row:
                field = row['metric'].pop('__name__')[len(self.name) + 1:]
                labels, layer = self.place(tuple(sorted(row['metric'].items())), row.get('revision', 0))
                for t, v in zip(row['timestamps'], row['values']):
                    key = (labels, field), round(t), layer if more.get('exact') else None
                    if key in found:
                        self.wrong(f'P1: {key} shows twice')
                    found[key] = STALE if v is None else v['integer'] if isinstance(v, dict) else v
        self.count['points compared'] += len(found)
        return found

    def check_export(self, match, start, end, top=None, exact=False):
        if (found := self.read_export(match, start, end, max_revision=top, exact='true' if exact else None)) is None:
            return False
        bad = []
        for series in self.select(None, match):
            for t, layers in self.cells[series].items():
                if start <= t <= end:
                    for layer, allowed in (layers.items() if exact else [(None, self.shown(layers, top))]):
                        if (v := found.pop((series, t, layer), None)) not in allowed:
                            bad.append(f'{series} at {t} layer {layer} is {v}, not {allowed}; {self.story[series, t][-5:]}')
                        elif exact and v is not None and len(allowed) > 1 and None in allowed:  # what has shown stays
                            allowed.discard(None)
                            self.touch(series, t)
        bad += [f'{key}={v} was never stored' for key, v in found.items()]
        if bad:
            self.wrong(f'export {match} {start}..{end} max_revision={top} exact={exact}: {len(bad)} points, as {bad[:2]}')
        return True

    def check_query(self, field, match, function, window, aggregate, by, start, end, step, top=None):
        text = self.selector(field, match)
        text = f'{function}({text}[{window // 1000}s])' if function else text
        text = f'{aggregate} by ({by}) ({text})' if aggregate else text
        asked = dict(query=text, max_revision=top, **(dict(start=start / 1000, end=end / 1000, step=step / 1000) if step else dict(time=end / 1000)))
        path = '/api/v1/query_range' if step else '/api/v1/query'
        status, answer = self.call('query', 'POST', path, q(**asked, stats='all'), FORM, note=asked)
        if status != 200:
            return
        steps, groups, unknown = range(start, end + 1, step) if step else [end], collections.defaultdict(list), set()
        reach = window if function else LOOKBACK
        for series in self.select(field, match):
            times, values, doubts = self.view(series, top)
            group = tuple(p for p in series[0] if not aggregate or p[0] == by)
            for t in steps:
                i, j = bisect.bisect_right(times, t - reach), bisect.bisect_right(times, t)
                if doubts and bisect.bisect_right(doubts, t - reach if function or i == j else times[j - 1]) < bisect.bisect_right(doubts, t):
                    unknown.add((group, t))
                elif i < j and not function:
                    if values[j - 1] != STALE:
                        groups[group, t].append(values[j - 1])
                elif i < j:
                    ts, vs = times[i:j], values[i:j]
                    if STALE in vs:
                        ts, vs = [a for a, b in zip(ts, vs) if b != STALE], [b for b in vs if b != STALE]
                    v = None if not vs else OVER[function](vs) if function in OVER else extrapolated(ts, vs, t, window, function != 'delta')
                    if v is not None:
                        groups[group, t].append(v / (window / 1000) if function == 'rate' else v)

        def differences(answer):
            found = {}
            for row in json.loads(answer)['data']['result']:
                row['metric'].pop('__name__', None)
                for t, v in row.get('values') or [row['value']]:
                    found[tuple(sorted(row['metric'].items())), round(t * 1000)] = float(v)
            bad = []
            for key in (found.keys() | groups.keys()) - unknown:
                vs = groups.get(key)
                want, got = vs and (AGG[aggregate](vs) if aggregate else vs[0]), found.get(key)
                if vs is None or got is None or not abs(got - want) <= 1e-9 * sum(map(abs, vs)) * (aggregate != 'count') + 1e-6:
                    bad.append(f'{key} is {got}, not {want}')
            return bad
        stats = json.loads(answer)['data'].get('stats', {})
        self.count.update({'values compared': len(groups.keys() - unknown), 'values in doubt': len(unknown), 'cached steps': stats.get('cachedSteps', 0)})
        if bad := differences(answer):
            again = [req(self.port, 'POST', path, q(**asked, nocache=n), 60, FORM) for n in (None, 1)]
            self.wrong(f'{asked}: {len(bad)} values, as {sorted(bad)[:3]}; again, and uncached: {[len(differences(a)) if s == 200 else s for s, a in again]} wrong')

    def shape(self, fields, windows, matches):
        function = self.r.choice([None, None, 'rate', 'increase', 'delta', *OVER])
        aggregate = self.r.choice(list(AGG))
        return self.r.choice(fields), self.r.choice(matches), function, self.r.choice(windows), aggregate, self.r.choice(['zone', 'zone', 'site', 'none'])

    def run(self):
        try:
            while not stop.is_set():
                self.step()
                time.sleep(self.pause)
            for phase in (0, 1):
                for part in self.parts():
                    if not until(part, 90, 1):
                        self.wrong('the last read fails')
                if not phase:
                    idle.release()
                    last_check.wait()
        except Exception:
            traceback.print_exc()
            self.count['BROKE'] += 1
            idle.release()
        json.dump(self.count, open(f'{DATA}/count-{self.name}.json', 'w'))

"""Breaks a cluster whose directories are ext4 images that can lose power, while the clients check every answer."""
import collections, hashlib, json, os, random, re, shutil, subprocess, sys, time, uuid
from options import OPTIONS
import lib
from clients import CLIENTS
from lib import DATA, Cluster, req
from model import clock, idle, last_check, mp, stop


def sh(*words):
    return subprocess.run(words, check=True, capture_output=True, text=True).stdout


def mount(disk):
    sh('mount', '-o', 'loop,discard,noinit_itable,commit=3600', f'{DATA}/{disk}.img', f'{DATA}/disks/{disk}')


def new_disk(disk):
    os.makedirs(f'{DATA}/disks/{disk}')
    sh('mkfs.ext4', '-q', '-E', 'lazy_journal_init=1', f'{DATA}/{disk}.img', '8G')
    mount(disk)
    os.mkdir(f'{DATA}/disks/{disk}/d')
    sh('sync', '-f', f'{DATA}/disks/{disk}')
    return f'{DATA}/disks/{disk}/d'


class OnDisks(Cluster):
    def command(self, id):
        words = super().command(id)
        words[words.index('--dir') + 1] = f'{DATA}/disks/{id}/d'
        return words


r, faults, evidence, seen = random.Random(OPTIONS.seed), collections.Counter(), collections.Counter(), {}
store = new_disk('store')
c = OnDisks(n=(3, 3, 1, 2), regions=10, store=store, start=False, opts=dict(
    s=f'--write-buffer 12MiB --flush-age {OPTIONS.flush_age or r.choice([8, 20, 90])}s --deletion-delay 20s', l='--topic-budget 64MiB', g='--stop-delay 0s', c='--auto-split off'))
assert (done := c.run('init', '--store', store, '--log-nodes', 'l1,l2,l3', '--regions', '10', '--topics', '2', '--partition-by', 'site', '--replica-label', 'replica', '--replica-interval', '1m'))[0] == 0, done
for id in c.ids:
    new_disk(id)
c.opts['c'] += f' --followers {OPTIONS.seed % 2}'
c.up()
assert c.post('/admin/lookback?period=1m')[0] == 200
STORAGE, LOGS = ['s1', 's2', 's3'], ['l1', 'l2', 'l3']
say = lambda text: print(clock(), text, flush=True)


def gather(*ids):
    """Notes what the nodes' metrics say was in use, before they lose them."""
    for id in ids:
        if c.alive(id):
            for name, v in re.findall(r'^(skerry_storage_(?:wide_scans_total\S*|spill\w+_total)) (\S+)', req(c.http(id), 'GET', '/metrics', timeout=1)[1], re.M):
                seen[c.p[id].pid, name] = max(seen.get((c.p[id].pid, name), 0), float(v))


def kill(*ids):
    gather(*(id for id in ids if id[0] == 's'))
    c.kill(*ids)


def cut_power(*ids, store_too=False):
    kill(*ids)
    disks = list(ids) + ['store'] * store_too
    for disk in disks:
        path = f'{DATA}/disks/{disk}'
        assert sh('findmnt', '-no', 'SOURCE', '--mountpoint', path).startswith('/dev/loop')  # never the machine's own disk
        sh('xfs_io', '-x', '-c', 'shutdown', path)
        if disk[0] == 'l':
            os.remove('/dev/shm/skerry-marker-1-' + str(uuid.UUID(bytes=hashlib.md5(f'{path}/d/data'.encode()).digest(), version=3)))
    for disk in disks:
        sh('umount', f'{DATA}/disks/{disk}')
        mount(disk)


def restart(how, *ids, **more):
    how(*ids, **more)
    time.sleep(r.choice([0, 2, 5]))
    for id in ids:
        c.start(id)


def wipe(id):
    kill(id)
    shutil.rmtree(f'{DATA}/disks/{id}/d')


def freeze(seconds, *ids):
    for id in ids:
        c.pause(id)
    time.sleep(seconds)
    for id in ids:
        c.resume(id)


def admin(verb):
    if regions := c.regions(r.choice(['g1', 'g2'])):
        if verb == 'move' or len(regions) < 24:
            path = f'/admin/regions/{r.choice(regions)["id"]}/{verb}'
            lib.bg(lambda: faults.update([f'({verb} {c.post(path, timeout=30)[0]})']))


def damage_spill():
    files = [os.path.join(d, f) for d, _, fs in os.walk(f'{DATA}/disks/{r.choice(STORAGE)}/d') for f in fs if 'local-' in f]
    for path in r.sample(files, min(2, len(files))):
        try:
            if r.random() < .3:
                os.remove(path)
            else:
                with open(path, 'r+b') as f:
                    f.seek(r.randrange(max(1, os.path.getsize(path))))
                    f.write(b'\x55damage')
            faults['(spilled files damaged)'] += 1
        except FileNotFoundError:
            pass


def outage(seconds):
    os.rename(store, store + '-away')
    try:
        time.sleep(seconds)
        for name in r.sample(IN_OUTAGE, r.randint(1, 3)):
            say(f'  in the outage: {name}')
            faults['outage: ' + name] += 1
            FAULTS[name]()
            time.sleep(r.uniform(5, 10))
        gather(*STORAGE)
    finally:
        os.rename(store + '-away', store)
        sh('sync', '-f', store)
    if r.random() < .4:  # while the backlog is uploaded
        time.sleep(r.random() * 2)
        FAULTS[r.choice(['power-storage', 'split', 'moves'])]()


def one(ids):
    say(f'  {(id := r.choice(ids))}')
    return id


FAULTS = {
    'outage': lambda: outage(r.uniform(12, 25)),
    'kill-storage': lambda: restart(kill, one(STORAGE)),
    'power-storage': lambda: restart(cut_power, one(STORAGE)),
    'wipe-storage': lambda: restart(wipe, one(STORAGE)),
    'freeze-storage': lambda: (admin('move'), freeze(r.choice([3, 15]), one(STORAGE))),
    'stop-storage': lambda: restart(c.terminate, one(STORAGE)),
    'kill-gateway': lambda: restart(kill, one(['g1', 'g2'])),
    'power-gateways': lambda: restart(cut_power, 'g1', 'g2'),
    'kill-controller': lambda: (admin('split'), time.sleep(r.random() / 2), restart(kill, 'c1')),
    'wipe-log': lambda: restart(wipe, one(LOGS)),
    'kill-two-logs': lambda: restart(kill, *r.sample(LOGS, 2)),
    'power-logs': lambda: restart(cut_power, *LOGS),
    'stall-logs': lambda: freeze(25, *r.sample(LOGS, 2)),
    'stall-storage': lambda: freeze(25, *STORAGE),
    'power-everything': lambda: restart(cut_power, *c.ids, store_too=True),
    'split': lambda: (admin('split'), time.sleep(r.random()), r.random() < .5 and restart(kill, one(STORAGE))),
    'moves': lambda: [(admin('move'), time.sleep(.5)) for _ in range(8)],
    'damage-spill': damage_spill,
}
IN_OUTAGE = ['kill-storage', 'power-storage', 'freeze-storage', 'kill-gateway', 'moves', 'damage-spill', 'damage-spill', 'stall-logs', 'split']
OUTSIDE = OPTIONS.faults or [f for f in FAULTS if f != 'damage-spill'] + ['outage'] * 5


def heal():
    for id in c.ids:
        if not c.alive(id):
            say(f'WRONG {id} ended by itself with {c.p[id].returncode}: {c.log(id)[-400:]}')
            faults['WRONG'] += 1
    c.up(180)


clients = [mp.Process(target=lambda make=make: make().run(), daemon=True) for name, make in CLIENTS.items() if name in (OPTIONS.clients or CLIENTS)]
for p in clients:
    p.start()
BULK = ['--series', '20k', '--rate', OPTIONS.rate, '--shuffled', '--batch', '200', '--seed', str(OPTIONS.seed)]
flood = lib.spawn([lib.BIN, 'bench', '--url', f'{c.url()},{c.url("g2")}', *BULK, '--connections', '32', '--no-flush',
                   '--duration', f'{OPTIONS.seconds}s', '--no-check', '--ledger', f'{DATA}/ledger'], f'{DATA}/bench.log', dict(SKERRY_JAVA_OPTS='-Xmx512m -XX:TieredStopAtLevel=1'))
end, queue = time.time() + OPTIONS.seconds, []
time.sleep(10)
while time.time() < end:
    queue = queue or r.sample(OUTSIDE, len(OUTSIDE))
    say(name := queue.pop())
    faults[name] += 1
    FAULTS[name]()
    heal()
    admin('move')
    time.sleep(r.uniform(2, 6))
stop.set()
assert all(idle.acquire(timeout=400) for _ in clients), 'a client is stuck'
flood.wait(200)
say('the last power loss')
restart(cut_power, *c.ids, store_too=True)
heal()
last_check.set()
bulk = c.run('bench', '--url', c.url(), *BULK, '--check-ledger', f'{DATA}/ledger')
for p in clients:
    p.join(400)
gather(*STORAGE)
total = collections.Counter()
for name in os.listdir(DATA):
    if name.startswith('count-'):
        for k, v in json.load(open(f'{DATA}/{name}')).items():
            total[k] = max(total[k], v) if k.startswith('longest') else total[k] + v
for (_, name), v in seen.items():
    evidence[name] += int(v)
print('bulk load:', bulk[0], bulk[1][-400:])
for title, counts in dict(clients=total, faults=faults, used=evidence).items():
    print(title + ':', json.dumps(dict(sorted(counts.items()))))
for id in c.ids:
    for line in sorted(set(re.findall(r' ERROR .*', c.log(id))))[:3]:
        print(id, line[:250])
c.down()
failed = total['WRONG'] + total['BROKE'] + faults['WRONG'] + bulk[0] + sum(p.exitcode != 0 for p in clients)
if failed:
    os.environ['KEEP'] = '1'
else:
    sh('umount', *(f'{DATA}/disks/{disk}' for disk in c.ids + ['store']))
print('FAILED' if failed else 'PASSED')
sys.exit(1 if failed else 0)

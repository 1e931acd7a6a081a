"""A gateway that wakes from a suspension answers by settings that were changed meanwhile.

Promised: once a change has succeeded, every gateway acts on it. libfaketime stands in for the suspension.
In the control the gateway is only paused, and its clock runs on.
"""
import glob, socket, subprocess, time
from lib import CONTROL, DATA, Cluster, ms, spawn, until, verdict

offset = DATA + '/offset'
open(offset, 'w').write('+0')
c = Cluster(n=(3, 1, 1, 2), regions=1, start=False)
c.env_of['g1'] = dict(LD_PRELOAD=glob.glob('/usr/lib/*/faketime/libfaketimeMT.so.1')[0], FAKETIME_TIMESTAMP_FILE=offset,
                      FAKETIME_NO_CACHE='1', FAKETIME_FORCE_MONOTONIC_FIX='0', NO_FAKE_STAT='1')
nft = lambda rules: subprocess.run(['nft', '-f', '-'], input=rules, text=True, check=True)
nft('table inet marks { chain out { type filter hook output priority -10; ct state new meta skgid 2001 ct mark set 2001; }; }')
c.p['g1'] = spawn(['setpriv', '--regid=2001', '--clear-groups', 'env', *map('='.join, c.env_of['g1'].items()), *c.command('g1')], DATA + '/g1.log')
c.up()
now = ms()
assert until(lambda: c.write(f'm v=1 {now - 600_000}')[0] == 204)
held = socket.create_connection(('127.0.0.1', c.http('g1')), 30)
time.sleep(1)
c.pause('g1')
paused = time.monotonic()
# The news is held back, or the query would race it.
nft('table inet cut { chain in { type filter hook input priority 0; %s }; }'
    % ' '.join(f'ct mark 2001 tcp sport {c.http(id) + 1} drop;' for id in ('c1', 'l1', 'l2', 'l3')))
assert c.run('lookback', '20m', '--url', c.url('g2'))[0] == 0
if not CONTROL:
    open(offset, 'w').write(f'-{time.monotonic() - paused - .1:.2f}')
held.sendall(f'GET /api/v1/query?query=m_v&time={now / 1000} HTTP/1.0\r\nHost: 127.0.0.1\r\n\r\n'.encode())
c.resume('g1')
answer = held.makefile().read()
verdict('"result":[]' in answer, f'under a lookback of 20 minutes, a query for a point of 10 minutes ago got {answer[-90:]!r}')

"""A write that got 504 while its storage node was suspended reaches that node only after a correction, and overwrites it.

Promised (W10): an abandoned write never overwrites one sent after its 504. libfaketime stands in for the suspension.
The correction's gateway starts during the suspension, so it cannot tell the node of it.
A relay stands in for the node's socket buffer, and holds the first gateway's bytes until the correction is stored.
There is one storage node, so nothing fails over. In the control it is only paused, and its clock runs on.
"""
import glob, os, socket, subprocess, threading, time
from lib import CONTROL, DATA, Cluster, bg, ms, until, verdict

offset = DATA + '/offset'
open(offset, 'w').write('+0')
c = Cluster(n=(3, 1, 1, 2), regions=1, start=False)
c.env_of['s1'] = dict(LD_PRELOAD=glob.glob('/usr/lib/*/faketime/libfaketimeMT.so.1')[0], FAKETIME_TIMESTAMP_FILE=offset,
                      FAKETIME_NO_CACHE='1', FAKETIME_FORCE_MONOTONIC_FIX='0', NO_FAKE_STAT='1')
nft = lambda rules: subprocess.run(['nft', '-f', '-'], input=rules, text=True, check=True)
port, flowing = c.http('s1') + 1, threading.Event()
flowing.set()
relay = socket.create_server(('127.0.0.1', 9999))


def pump(source, target, gate):
    try:
        while data := source.recv(1 << 16):
            gate()
            target.sendall(data)
        target.shutdown(socket.SHUT_WR)
    except OSError:
        pass


def serve():
    while True:
        gateway = relay.accept()[0]
        try:
            node = socket.create_connection(('127.0.0.1', port))
        except OSError:
            gateway.close()
            continue
        threading.Thread(target=pump, args=(gateway, node, flowing.wait), daemon=True).start()
        threading.Thread(target=pump, args=(node, gateway, lambda: None), daemon=True).start()


threading.Thread(target=serve, daemon=True).start()
nft('table ip relay { chain out { type nat hook output priority -100; meta skgid 2000 tcp dport %d redirect to :9999; }; }' % port)
group = os.getgid()
os.setgid(2000)  # tells the first gateway's packets from the others'
c.start('g1')
os.setgid(group)
c.up()
now = ms()
for g in 'g1', 'g2':
    assert until(lambda: c.write(f'm,k=0 v=0 {now}', g)[0] == 204)
c.pause('s1')
paused = time.monotonic()
c.kill('g2')
c.start('g2')
flowing.clear()
old = c.write(f'm,k=0 v=1 {now}', 'g1')
assert old[0] == 504, old
correction = bg(until, lambda: c.write(f'm,k=0 v=2 {now}', 'g2')[0] == 204)
time.sleep(.5)
if not CONTROL:
    open(offset, 'w').write(f'-{time.monotonic() - paused - .1:.2f}')
c.resume('s1')
correction.join()
assert correction.result
flowing.set()
assert until(lambda: c.write(f'later v=1 {now}', 'g1')[0] == 204)
shown = [points[now] for points in c.export('m_v{k="0"}')[1].values()]
verdict(shown != [2], f'1 got 504, then 2 was sent and got 204; the point is {shown}')

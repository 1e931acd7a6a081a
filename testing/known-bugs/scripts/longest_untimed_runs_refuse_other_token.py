"""No one sender stops the others (docs/promises.md).

One token repeats 1,000,000 lines of one series without timestamps. Another, in another db, sends 1,001 such lines at a time, and needs the same times.
In the control it sends 1,000.
"""
import threading, time
from lib import CONTROL, DATA, Cluster, bg, until, verdict

with open(DATA + '/tokens', 'w') as tokens:
    tokens.write('admin admin-token-0123456789\nwrite noisy-token-0123456789 name=noisy db=a\nwrite quiet-token-0123456789 name=quiet db=b\n')
c = Cluster(n=(3, 1, 1, 1), small=False, opts={'l': '--small', 'c': '--small', 's': '--heap 1GiB', 'g': f'--heap 1GiB --tokens-file {DATA}/tokens'}, start=False)
c.headers = {'Authorization': 'Bearer admin-token-0123456789'}
c.up()
write = lambda token, lines: c.post('/write', 'door open=1\n' * lines, headers={'Authorization': f'Bearer {token}-token-0123456789'})
quiet = lambda: write('quiet', 1000 if CONTROL else 1001)
assert until(lambda: quiet()[0] == 204)
done = threading.Event()


def flood():
    while not done.is_set():
        write('noisy', 1_000_000)


senders = [bg(flood) for _ in range(3)]
time.sleep(3)
answers = [(quiet(), time.sleep(.2))[0] for _ in range(20)]
done.set()
for sender in senders:
    sender.join()
refused = [text for _, text in answers if 'faster than they can get times' in text]
verdict(len(refused) > 2, f'{len(refused)} of the other token\'s 20 writes were refused for lack of times')

# Admitting a request whole

## The problem

A 503 promises that nothing was stored, yet a request touches many regions on many nodes. Asking each node
first would add a round trip and a reservation to undo.

## The design

Storage nodes repeat their room in every reply. The gateway checks a request against that, and after it
sends any part the request can only succeed or end in doubt.

- **Waiting and admitted requests have separate memory.** With one pool, requests stuck behind a hot region
  would fill it and shut out requests for cold ones.
- **"Heaviest" means the largest request, not the busiest address.** Agents share addresses behind proxies,
  and a size needs no state. Requests over 32 KiB may not use the last eighth of any room, and the largest are
  refused first when too many wait.
- **A silent region closes itself.** Credits alone would let small requests pile up behind a dead node
  until each ended in doubt. A region whose oldest part is 2 s old, or whose connection broke, admits nothing, so
  later requests get a clean 503 or, usually, wait out the failover.
- **A part holds no bytes**, only a chain of its requests' rows, and is encoded at each sending. Parts cut from one
  shared array would let one stuck region keep a whole tick's rows alive, outside any budget.
- **The clock for doubt starts when a tick is cut**, not when each request arrived, so all requests in a part
  expire together: 4 s to be admitted, and 22 s more.

## What went wrong

- **Slow senders shut out prompt ones.** The small test passed. At full size, with 10,000 clients trickling
  bodies, 30 of 5,712 prompt requests got a 503. Bodies counted as slow only after 2 s, and each reserved four
  times what had arrived, so the budget filled with bodies too young to shed. Now a body grows by a quarter once half
  the budget is used, and counts as slow after 0.2 s once seven eighths are. The same test then refused none of 5,649.
- **Size limits did not bound memory.** A gzip body of a few kilobytes with a long `db` can swell to 48 MiB of rows, and
  with its buffers that is about 250 MB on each of four threads. This came from adding up the worst case, not from a crash. Requests
  over 4 MiB now take turns.

## Slow clients, on the first write path

With 10,000 clients trickling bodies beside a prompt load of 1M points/s, a gateway peaked at 1,722 MiB, with its whole heap
touched at start, and refused no prompt request (`SlowClientsTest` at full size, on a shared 32-core machine).

# Whose body is refused when memory runs out

## The problem

0.7.0 had five rules for a full budget of bodies: shedding at three quarters, faster shedding at seven eighths, a share for bulk, a share in a crowd, and yielding within one thread.
Shedding went by age alone, because a body on another thread could be freed only later. So [large bodies never ended](bugs/large_bodies_starve_each_other.md), and [small ones went with them](bugs/small_write_refused_beside_large_bodies.md).

## The decision

Any thread can now free a body at once, under that body's lock. So nobody is evicted until another needs the room, and one order decides. First to go are:

1. bodies that have not gained a 32nd of their length in 2 s;
2. back-fill in a crowd;
3. other bodies;
4. *light* ones, which hold at most half of an equal share of the budget.

Within each, the body furthest from its end goes first. A body evicts only those below itself, and only if they free enough. The last 16th is for light bodies.
Light bodies hold at most half of the budget between them, so newcomers cannot take the room of the large bodies that are about to end.

| Not chosen | Why |
| --- | --- |
| A fixed size for a small body | A chunked body has no length, so a thousand large ones would all be small at their start, and fill the budget |
| Reserving a body's announced length at its head | Announcing costs a client nothing |
| Slow by age, as before | 20 MiB at 10 Mbit/s takes 17 s |

## Heads

Long URLs, headers and forms have a second budget of the same kind, half as large. They stay charged until the answer, and a running request cannot be evicted, so in one budget waiting queries could have shut writes out.
The first 6 KiB of a connection are not counted, so an ordinary request touches nothing shared.

## The rules in 0.9.0

These add to [the manual](../docs/deploying.md).

| Limit | Value | Past it |
| --- | --- | --- |
| Client connections to one node | 20,000 | Closed |
| URL; headers | 1 MiB; 16 KiB, and 200 headers | 414; 431 |
| A form body | 1 MiB | 413 |
| Parameters | Under 10,000 | 400 |
| All bodies that are still arriving | An eighth of the heap | 503 for large ones: first the stalled, then those furthest from their end |
| All long URLs, headers and forms, until they are answered | A 16th of the heap | 503, or closed, for the largest |
| Waiting pipelined requests | 1,024 | Those are answered, and the rest are not run |
| A body's arrival | 30 s | 503 |
| Unread answers | 30 s, and 128 MiB in all | Closed |
| An idle connection | 6 minutes | Closed |

# Patches in place of Rice codes, and steps in blocks

## The problem

After [the first tuning](long-scans.md), the fleet's year took 0.74 to 0.83 of VictoriaMetrics' time, and the aim is half. The peer spends 20 ns a point on five
of six cores. Long scans get three, so they may spend 6 ns, and spent 10. Rice codes were 38% of that: each waits for the length of the one before, and a kettle
makes two escapes that no branch predictor foresees.

## Options

| Coding | Cycles a value, estimated | Outcome |
| --- | --: | --- |
| Rice, in a better loop | 8, from 13 | Two such loops had gained nothing before |
| Rice, with the unary parts apart from the low bits | 5 | The same size, but a new format too. Not built |
| **A fixed width, with the outliers' high bits as patches** | 2 | Chosen |

Only settled files have patches. They exist only from format level 4, so nothing new has to ask for the level, and flushes cost what they did.

# A gateway that is quick when it opens

## The problem

A gateway that restarted under load opened its port after about a second, and then held writes for 1 to 3 s. A load balancer gives it a full share at once, so every rolling restart made a share of all senders wait.

In a profile of its first 3 s, four parsing threads spent 2.7 CPU-seconds in the interpreter and in code that still counts its calls. The compilers took another 3.2, and the loop 0.8.

## What was tried

All ran on four cores with the cluster and the generator, and with [the caches](fast-starts.md). Each figure is one restart.

*Alone,* the gateway has all of 0.5M samples a second, so the wait includes the time that it was down. *Beside another,* it gets half of a tenth of the day from the moment that it opens.

| | Alone: opens after; longest wait, s | Beside another |
| --- | --- | --- |
| As it was | 1.2; 2.3, 1.2; 2.0 | 2.8; 1.5 |
| The first compiler only | 1.0; 1.3, 1.0; 1.4 | 1.5; 0.17, 1.4; 0.84 |
| Four compiler threads | 1.2; 2.0 | |
| Its classes are initialized first | 1.3; 2.1, 1.3; 2.1 | |
| All trained code is compiled at once, and it opens meanwhile | 1.4; 4.5 | 2.9; 5.4 |
| The same without `SkipTier2IfPossible` | 1.7; 3.7, 1.6; 3.2 | |
| **All is compiled, and then it opens** | 8.8; 9.1 | 13.1; 0.07 |
| The same with five compiler threads | | 10.3; 0.12 |
| The same without the classes of reads | | 11.2; 0.12 |

Lower thresholds, and no replay of the training, gave nothing that showed through the noise. The first compiler alone starts best, but a running JVM cannot take up the second.
Rehearsing made-up bodies was not built: it would warm the parsers, and neither the loop nor reads.

## What was chosen

**A gateway compiles first, and stays closed meanwhile, if another gateway is up and the cluster is taking writes.** It asks the controller each second, and waits for 20 s at most.
Until then it shows as `recovering`. So two gateways never wait for each other, and one that is cut off does not give way to it. An idle cluster's gateways open at once.

`tools/bench/gateway-warm-up` restarted one of two gateways three times, through the launcher.

| | Opens after, s | Longest wait in its first second, ms | In its second |
| --- | --- | --- | --- |
| Without | 3.2, 1.9, 1.9 | 1,351, 1,038, 1,452 | 745, 307, 1,315 |
| With | 18.0, 9.8, 10.3 | 122, 55, 148 | 28, 31, 30 |

**A cluster's only gateway starts as before,** and still holds writes for about 2 s, since any wait is an outage. Compiling everything would double that, as its hot code queues behind the cold.
The JVM must be told before it starts, and before anyone can be asked. So a gateway that knows of no other keeps an empty file, `only-gateway`, which the launcher looks for.

## What is left

- The only gateway of a cluster pays those extra 2 s if it starts under load with an empty directory, as a pod does. So do gateways that all restart together.
- A rolling restart takes about 8 s more for each gateway.
- Nothing is compiled early without the caches, or from a command in `cluster.json`.

## Wrong guess

**That compiling early could only help.** Unless the gateway waits for it, it is the worst of all these.

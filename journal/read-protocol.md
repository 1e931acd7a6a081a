# Reading each region exactly once

## The problem

Regions move and nodes die while a query runs, and an aggregate that misses a region, or has it twice,
looks like any other number. The network may lose, double or reorder messages.

## The design

The gateway keeps each region in exactly one place: ready, resting, in one node's scan, or answered. A node
pins snapshots first and names the regions it refuses, so a move after that point does not matter. A
query's pages are held until the scan's last one, and thrown away if it breaks.

**A scan can run twice.** A resent request may reach a restarted node, which scans other snapshots and
numbers its pages from 0 again. Each run therefore has a random token, and the gateway takes pages from one
run only. With that check removed, 300 random fault runs still passed, so it has a scripted test.

**Exports cannot be held back.** They pass chunks on as they come, and record which regions are complete.
If a node dies, regions that are complete or untouched are no trouble, and a half-sent one breaks the
response. We considered resuming it by skipping the series already sent, and did not: the two halves would
come from different snapshots, and could show part of a batch.

A series may be cut across chunks: see [Streaming a series](streaming-exports.md).

**The store is read through a cursor.** The first plan was a visitor. A visitor cannot stop for a slow
client without blocking a thread, which the simulator forbids, and cannot give way to other queries.

## Sharing the cores

Scans run in slices: 1 ms at first, on one thread, and then 4 ms on as many as `--query-parallelism`. First
slices have a queue of their own. So a small query costs one job, and needs no estimate of its size.

At first a slice counted only the points it read. A subquery can do seconds of arithmetic on ten points,
so slices now count the points that windows look at as well.

Chunks were first cut at up to 1 MiB. In a profile of an export, a fifth of a storage node's CPU went to G1
setting up regions for those arrays. They are now cut at 240 KiB.

## A quadratic that only scale showed

An export asks for 32 regions at a time, and at first looked through all the waiting regions to find the
next 32. On a cluster of 80,000 regions, ten small exports took 25 to 35 s. Waiting regions are now queued
by node. That cluster has not been timed again.

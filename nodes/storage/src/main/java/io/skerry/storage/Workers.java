package io.skerry.storage;

import io.skerry.control.wire.RegionReport;
import java.util.function.Consumer;

/** The node-wide queues that regions hand work to, and their ways of reaching other nodes. */
record Workers(
    WriteService writes,
    Peers peers,
    Consumer<RegionReport> controller,
    ReplaySlots replays,
    Flusher flusher,
    Compactor compactor,
    Janitor janitor) {}

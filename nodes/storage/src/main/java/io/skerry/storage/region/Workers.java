package io.skerry.storage.region;

import io.skerry.control.wire.RegionReport;
import io.skerry.storage.files.FileWorkers;
import java.util.function.Consumer;

/** The node-wide queues that regions hand work to, and their ways of reaching other nodes. */
public record Workers(
    WriteService writes,
    Peers peers,
    Consumer<RegionReport> controller,
    FileWorkers files,
    Failovers failovers,
    CacheWarmer warmer,
    TableLoads tableLoads,
    PageLoads pageLoads) {}

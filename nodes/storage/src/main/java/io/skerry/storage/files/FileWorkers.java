package io.skerry.storage.files;

/** The node-wide queues that write, upload, merge and delete files. */
public record FileWorkers(
    Flusher flusher,
    Uploader uploader,
    FlushOutlook outlook,
    Compactor compactor,
    Janitor janitor,
    ResultKeeper results) {}

package io.skerry.storage.files;

/** The node-wide queues that write, merge and delete files. */
public record FileWorkers(Flusher flusher, Compactor compactor, Janitor janitor) {}

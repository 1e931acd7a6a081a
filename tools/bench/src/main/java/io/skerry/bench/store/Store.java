package io.skerry.bench.store;

/** The store under test, and the meters on its processes. */
public record Store(StoreKind kind, StoreClient client, ProcessMeter meter, FileMeter files) {}

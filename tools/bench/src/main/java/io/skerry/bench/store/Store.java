package io.skerry.bench.store;

import java.util.List;

/**
 * The store under test, and the meters on its processes. Only a local cluster's nodes are known.
 */
public record Store(
    StoreKind kind,
    StoreClient client,
    ProcessMeter meter,
    FileMeter files,
    List<ClusterFile.Node> nodes) {}

package io.skerry.storage;

import io.skerry.base.cluster.Node;
import io.skerry.base.cluster.NodeContext;

/** A storage node's whole logic. */
public final class StorageNode implements Node {
  public StorageNode(NodeContext context, StorageSettings settings) {}

  @Override
  public boolean ready() {
    return false;
  }

  @Override
  public void prepareToStop(Runnable done) {
    done.run();
  }
}

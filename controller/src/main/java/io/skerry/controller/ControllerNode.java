package io.skerry.controller;

import io.skerry.base.cluster.Node;
import io.skerry.base.cluster.NodeContext;

/** A controller process. */
public final class ControllerNode implements Node {
  public ControllerNode(NodeContext context, ControllerSettings settings) {}

  @Override
  public boolean ready() {
    return false;
  }

  @Override
  public void prepareToStop(Runnable done) {
    done.run();
  }
}

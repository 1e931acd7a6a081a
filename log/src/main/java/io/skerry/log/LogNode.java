package io.skerry.log;

import io.skerry.base.cluster.Node;
import io.skerry.base.cluster.NodeContext;

/** A log node. It does not serve yet, and is never ready. */
public final class LogNode implements Node {
  public LogNode(NodeContext context, LogSettings settings) {}

  @Override
  public boolean ready() {
    return false;
  }

  @Override
  public void prepareToStop(Runnable done) {
    done.run();
  }
}

package io.skerry.cli.node;

import io.skerry.api.read.Lookback;
import io.skerry.base.cluster.NodeContext;
import io.skerry.base.cluster.Role;
import io.skerry.cli.options.OnOff;
import io.skerry.cli.options.TimeSpan;
import io.skerry.controller.ControllerNode;
import io.skerry.controller.process.ControllerSettings;
import io.skerry.runtime.StartupException;
import io.skerry.runtime.security.Tokens;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** A controller's settings. Give every controller the same. */
public final class ControllerOptions implements RoleOptions {
  private static final ControllerSettings DEFAULTS = ControllerSettings.defaults();

  @Option(
      names = "--followers",
      paramLabel = "N",
      description = "Followers for each region. The cluster stores it (at first 0).")
  @Nullable Integer followers;

  @Option(
      names = "--balance",
      paramLabel = "on|off",
      description = "Move regions to even out load (default: ${DEFAULT-VALUE}).")
  OnOff balance = new OnOff(DEFAULTS.balance());

  @Option(
      names = "--auto-split",
      paramLabel = "on|off",
      description =
          "Split regions that are too hot or too few, while balancing (default:"
              + " ${DEFAULT-VALUE}).")
  OnOff autoSplit = new OnOff(DEFAULTS.autoSplit());

  @Option(
      names = "--failure-timeout",
      paramLabel = "TIME",
      description = "The silence after which a node counts as down (default: ${DEFAULT-VALUE}).")
  TimeSpan failureTimeout = new TimeSpan(DEFAULTS.failureTimeout());

  @Option(
      names = "--replace-log-after",
      paramLabel = "TIME",
      description = "When a dead log node's replicas are rebuilt (default: ${DEFAULT-VALUE}).")
  TimeSpan replaceLogAfter = new TimeSpan(DEFAULTS.replaceLogAfter());

  @Option(
      names = "--move-cooldown",
      converter = TimeSpan.OrZero.class,
      paramLabel = "TIME",
      description = "How long the balancer leaves a moved region (default: ${DEFAULT-VALUE}).")
  TimeSpan moveCooldown = new TimeSpan(DEFAULTS.moveCooldown());

  public int followers() {
    return Objects.requireNonNullElse(followers, 0);
  }

  @Override
  public Role role() {
    return Role.CONTROLLER;
  }

  @Override
  public long heapBytes(boolean small) {
    return 512L << 20;
  }

  @Override
  public void validate() {
    if (followers() < 0) {
      throw new StartupException("--followers cannot be negative");
    }
  }

  @Override
  public Built build(NodeContext context, Supplier<Tokens> tokens) {
    ControllerSettings settings =
        (followers == null ? DEFAULTS : DEFAULTS.withFollowers(followers))
            .withBalance(balance.on())
            .withAutoSplit(autoSplit.on())
            .withFailureTimeout(failureTimeout.duration())
            .withReplaceLogAfter(replaceLogAfter.duration())
            .withMoveCooldown(moveCooldown.duration());
    return new Built(new ControllerNode(context, settings, Lookback::objection), List.of());
  }
}

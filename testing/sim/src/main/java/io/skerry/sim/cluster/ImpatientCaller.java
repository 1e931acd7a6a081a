package io.skerry.sim.cluster;

import io.skerry.base.cluster.Role;
import io.skerry.control.Requester;
import io.skerry.control.admin.AdminReply;
import io.skerry.control.admin.AdminRequest;
import io.skerry.control.wire.ControlMessage;
import io.skerry.controller.ControllerNode;
import io.skerry.gateway.GatewayNode;
import io.skerry.testkit.SimHost;
import io.skerry.testkit.SimNetwork;
import io.skerry.testkit.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An operator's client that gives a call up after a second or two, and sends the next through
 * another gateway until one succeeds. Most first calls meet a mishap that holds them up until then.
 */
public final class ImpatientCaller {
  private static final Logger LOG = LoggerFactory.getLogger(ImpatientCaller.class);

  /** A mishap ends by then, even if no call has succeeded. */
  private static final Duration LONGEST_MISHAP = Duration.ofSeconds(8);

  private enum Mishap {
    NONE,
    GATEWAY_PAUSED,
    /** And the caller does not close its connection. */
    GATEWAY_PAUSED_BEHIND_PROXY,
    GATEWAY_PAUSED_AS_IT_CONFIRMS,
    CONTROLLER_PAUSED,
    CONTROLLER_PAUSED_BEFORE_IT_WRITES,
    NEXT_CONTROLLER_PAUSED_AS_IT_TAKES_OVER,
    CONFIRMATION_DELAYED,
    WRITE_IN_DOUBT
  }

  private final SimCluster cluster;
  private final SimWorld world;
  private int unfinished;
  private boolean mishapUnderWay;

  /** Needs two gateways. */
  public ImpatientCaller(SimCluster cluster) {
    this.cluster = cluster;
    world = cluster.world();
  }

  public boolean idle() {
    return unfinished == 0 && !mishapUnderWay;
  }

  /** Sends one request, and if that does not succeed, another until that does. */
  void insist(AdminRequest first, AdminRequest later, Consumer<AdminRequest> onSuccess) {
    unfinished++;
    SimHost gateway = world.pick(world.hosts(Role.GATEWAY));
    Mishap mishap = mishapUnderWay ? Mishap.NONE : world.pick(List.of(Mishap.values()));
    LOG.info("CALL {} through {}, with the mishap {}", first, gateway.id(), mishap);
    Runnable end = cause(mishap, gateway);
    boolean[] succeeded = {false};
    // Nothing guards against an open connection unless the gateway sleeps through the next change.
    BooleanSupplier staysOpen = () -> mishap == Mishap.GATEWAY_PAUSED_BEHIND_PROXY && succeeded[0];
    Duration patience =
        upTo(2_000).plusMillis(mishap == Mishap.GATEWAY_PAUSED_BEHIND_PROXY ? 1_500 : 200);
    Attempts attempts =
        new Attempts(
            later,
            request -> {
              succeeded[0] = gateway.paused();
              unfinished--;
              world.after(upTo(2_000), end);
              onSuccess.accept(request);
            });
    attempts.send(gateway, first, patience, staysOpen);
  }

  private final class Attempts {
    private final AdminRequest later;
    private final Consumer<AdminRequest> onSuccess;

    /** That of the attempt which the caller waits for. */
    private int number;

    Attempts(AdminRequest later, Consumer<AdminRequest> onSuccess) {
      this.later = later;
      this.onSuccess = onSuccess;
    }

    void send(SimHost gateway, AdminRequest request, Duration patience, BooleanSupplier staysOpen) {
      int own = number;
      Runnable giveUp =
          () -> {
            if (number == own) {
              number++;
              List<SimHost> others = new ArrayList<>(world.hosts(Role.GATEWAY));
              others.remove(gateway);
              LOG.info("CALL given up, and {} follows", later);
              world.after(
                  upTo(100),
                  () -> send(world.pick(others), later, patience.plusSeconds(1), () -> false));
            }
          };
      Consumer<AdminReply> onReply =
          reply -> {
            if (reply instanceof AdminReply.Failed && !Remover.hasRun(request, reply)) {
              giveUp.run();
            } else if (number == own) {
              number++;
              onSuccess.accept(request);
            }
          };
      var requester =
          new Requester(
              "impatient", onResult -> onResult.accept(number == own || staysOpen.getAsBoolean()));
      GatewayNode node = (GatewayNode) cluster.node(gateway);
      long sentNanos = world.nowNanos();
      gateway.post(
          () -> {
            Duration held = Duration.ofNanos(world.nowNanos() - sentNanos);
            node.controlLink().call(request, requester.heldFor(held), onReply);
          });
      world.after(patience.compareTo(LONGEST_MISHAP) < 0 ? patience : LONGEST_MISHAP, giveUp);
    }
  }

  /** Returns what ends it. */
  private Runnable cause(Mishap mishap, SimHost gateway) {
    if (mishap == Mishap.NONE) {
      return () -> {};
    }
    mishapUnderWay = true;
    List<Runnable> cures = new ArrayList<>(List.of(() -> mishapUnderWay = false));
    switch (mishap) {
      case NONE -> {}
      case GATEWAY_PAUSED, GATEWAY_PAUSED_BEHIND_PROXY -> pause(gateway, cures);
      case GATEWAY_PAUSED_AS_IT_CONFIRMS ->
          onNext(ControlMessage.Confirm.class, cures, to -> soon(cures, () -> pause(to, cures)));
      case CONTROLLER_PAUSED -> activeController().ifPresent(host -> pause(host, cures));
      case CONTROLLER_PAUSED_BEFORE_IT_WRITES -> pauseOnceConfirmed(gateway, cures);
      case NEXT_CONTROLLER_PAUSED_AS_IT_TAKES_OVER -> {
        world.setSlowJobChance(1);
        world.after(Duration.ofMillis(500), () -> world.setSlowJobChance(0));
        activeController()
            .ifPresent(
                host -> {
                  host.kill();
                  world.after(Duration.ofMillis(500), () -> restartBeside(host, gateway));
                });
        pauseOnceConfirmed(gateway, cures);
      }
      case CONFIRMATION_DELAYED -> {
        world.network().delay(gateway.id(), ControlMessage.Confirmed.class, upTo(7_000));
        cures.add(world.network()::heal);
      }
      case WRITE_IN_DOUBT ->
          onNext(
              ControlMessage.Confirmed.class,
              cures,
              _ -> {
                world.store().failPuts(key -> key.startsWith("cluster/settings/"));
                world.after(Duration.ofMillis(3), () -> world.store().failPuts(_ -> false));
              });
    }
    Runnable end =
        () -> {
          cures.forEach(Runnable::run);
          cures.clear();
        };
    world.after(LONGEST_MISHAP, end);
    return end;
  }

  /** No process of a cluster that is lost may live on into its restored successor. */
  private void restartBeside(SimHost host, SimHost gateway) {
    if (gateway.running()) {
      cluster.start(host);
    }
  }

  /** The gateway too, which would otherwise take the call to the next controller at once. */
  private void pauseOnceConfirmed(SimHost gateway, List<Runnable> cures) {
    onNext(
        ControlMessage.Confirmed.class,
        cures,
        controller ->
            soon(cures, () -> List.of(controller, gateway).forEach(host -> pause(host, cures))));
  }

  private void pause(SimHost host, List<Runnable> cures) {
    host.pause();
    cures.add(host::resume);
  }

  /** Strikes about when a message arrives, unless the mishap is over by then. */
  private void soon(List<Runnable> cures, Runnable strike) {
    world.after(
        Duration.ofNanos(world.random().nextLong(1_000_000)),
        () -> {
          if (!cures.isEmpty()) {
            strike.run();
          }
        });
  }

  private void onNext(Class<?> kind, List<Runnable> cures, Consumer<SimHost> onReceiver) {
    boolean[] seen = {false};
    SimNetwork.Filter filter =
        (_, to, message) -> {
          if (kind.isInstance(message) && !seen[0]) {
            seen[0] = true;
            onReceiver.accept(world.host(to));
          }
          return true;
        };
    world.network().addFilter(filter);
    cures.add(() -> world.network().removeFilter(filter));
  }

  private Optional<SimHost> activeController() {
    return world.hosts(Role.CONTROLLER).stream()
        .filter(host -> host.running() && ((ControllerNode) cluster.node(host)).active())
        .findFirst();
  }

  private Duration upTo(int millis) {
    return Duration.ofMillis(world.random().nextInt(millis));
  }
}

package io.skerry.control;

import io.skerry.base.cluster.NodeContext;
import io.skerry.base.cluster.RegionLayout;
import io.skerry.base.env.Address;
import io.skerry.control.admin.AdminReply;
import io.skerry.control.admin.AdminRequest;
import io.skerry.control.admin.Problem;
import io.skerry.control.timing.Examiner;
import io.skerry.control.timing.WaitMeter;
import io.skerry.control.wire.ControlMessage;
import io.skerry.control.wire.Delta;
import io.skerry.control.wire.GatewayIdentity;
import io.skerry.control.wire.NodeStatus;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** A gateway's link: its identity and routes come in, and operators' requests go out. */
public final class GatewayLink extends ControlLink {
  /** An outage is over once the controller has not repeated it for 2 s. */
  private static final int BEATS_PER_OUTAGE = 8;

  /** After 5 s, longer than a takeover, errors also say that no controller is active. */
  private static final int BEATS_UNTIL_ALONE = 20;

  private final RouteTable routes;
  private final Consumer<GatewayIdentity> onIdentity;
  private final AdminCalls calls;
  private final RollCaller rollCaller;
  private final Examiner examiner;
  private LongConsumer onSpread = _ -> {};
  private volatile @Nullable GatewayIdentity identity;
  private boolean complaining;
  private volatile ControlMessage.@Nullable Outage outage;
  private int outageBeatsLeft;
  private long beatsAlone;
  private long writeWaitMicros;

  /**
   * Starts to look for the controller.
   *
   * @param onIdentity called once, when this process's identity is durable
   */
  public GatewayLink(NodeContext context, Consumer<GatewayIdentity> onIdentity) {
    super(context);
    this.onIdentity = onIdentity;
    routes = new RouteTable(context.cluster().regions());
    rollCaller = new RollCaller(context);
    calls = new AdminCalls(context.loop(), context.incarnation(), this);
    examiner = new Examiner(context, this::active);
    watchSettings(
        settings -> {
          RegionLayout layout = RegionLayout.of(context.cluster(), settings);
          onSpread.accept(layout.splits().spread());
          routes.apply(layout);
        });
  }

  /**
   * Tells of the layout's spread of rows without partition labels, before the splits that need it.
   */
  public void onSpread(LongConsumer listener) {
    onSpread = listener;
  }

  public RouteTable routes() {
    return routes;
  }

  /** Null until the controller has given one. Any thread may ask. */
  public @Nullable GatewayIdentity identity() {
    return identity;
  }

  /** Where the gateway records how long its writes wait. */
  public WaitMeter waits() {
    return examiner.waits();
  }

  /**
   * The text of an error. When the log stops, a gateway sees only what follows from that, such as
   * silence and full queues, so the controller's account goes first. It decides nothing, since the
   * controller may be wrong. Any thread may ask.
   */
  public String explain(String symptom) {
    ControlMessage.Outage known = outage;
    if (known == null) {
      return symptom;
    }
    return known.total()
        ? known.explanation()
        : known.explanation() + " This request met: " + symptom;
  }

  /** Whether the controller says that a topic or region is blocked, or has long been silent. */
  public boolean knowsOfOutage() {
    return outage != null;
  }

  public void call(AdminRequest request, Consumer<AdminReply> onReply) {
    call(request, Requester.PATIENT, onReply);
  }

  /** Drives a request to exactly one reply, across changes of controller. */
  public void call(AdminRequest request, Requester requester, Consumer<AdminReply> onReply) {
    if (request instanceof AdminRequest.ListProblems && !connected()) {
      context.loop().post(() -> onReply.accept(new AdminReply.Problems(List.of(noController()))));
      return;
    }
    calls.call(request, requester, onReply);
  }

  Problem noController() {
    String name = context.network().unresolvedName();
    return name.isEmpty()
        ? Problem.NO_CONTROLLER
        : new Problem(
            true,
            Problem.NO_CONTROLLER.what(),
            "This gateway cannot resolve the name " + name + ".",
            "Check that node's --advertise, and DNS. Names must resolve before nodes are ready.");
  }

  /** Whether clients would be better off with another gateway. */
  public boolean cutOff() {
    return rollCaller.cutOff();
  }

  /** Says that requests wait for a storage node that is silent. Repeat it while that lasts. */
  public void complainOfSilence() {
    complaining = true;
  }

  @Override
  protected NodeStatus status() {
    return new NodeStatus.Gateway(
        identity == null, context.peers().resumedGeneration(), writeWaitMicros);
  }

  @Override
  protected void apply(Delta delta) {
    routes.apply(delta.facts());
  }

  @Override
  protected void acknowledged(ControlMessage.Ack ack) {
    rollCaller.onControllerHeard();
    if (identity == null && ack.identity().isPresent()) {
      identity = ack.identity().get();
      context.peers().onGeneration(ack.identity().get().generation());
      onIdentity.accept(ack.identity().get());
    }
  }

  @Override
  protected void handle(Address from, ControlMessage message) {
    if (message instanceof ControlMessage.Answer answer) {
      calls.onAnswer(from, answer);
    } else if (message instanceof ControlMessage.Confirm question) {
      calls.onConfirm(from, question);
    } else if (message instanceof ControlMessage.Outage told) {
      outage = told;
      outageBeatsLeft = BEATS_PER_OUTAGE;
    } else if (message instanceof ControlMessage.Working working) {
      calls.onWorking(working.id());
    }
  }

  @Override
  protected void sessionStarted() {
    calls.resendAll();
  }

  @Override
  protected void beforeBeat(boolean withStatus) {
    examiner.beat(withStatus);
    if (withStatus) {
      writeWaitMicros = waits().takeRequestMicros();
    }
    if (outageBeatsLeft > 0 && --outageBeatsLeft == 0) {
      outage = null;
    }
    beatsAlone = connected() ? 0 : beatsAlone + 1;
    if (beatsAlone > BEATS_UNTIL_ALONE) {
      outage = new ControlMessage.Outage(noController().text(), false);
      outageBeatsLeft = 1;
      if (withStatus) {
        rollCaller.callAlone(routes.leaders());
      }
    }
    Address controller = active();
    if (complaining && controller != null) {
      complaining = false;
      rollCaller.complain(controller);
    }
    calls.beat();
  }
}

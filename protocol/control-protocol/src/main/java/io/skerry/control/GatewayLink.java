package io.skerry.control;

import io.skerry.base.cluster.NodeContext;
import io.skerry.base.cluster.RegionLayout;
import io.skerry.base.env.Address;
import io.skerry.control.admin.AdminReply;
import io.skerry.control.admin.AdminRequest;
import io.skerry.control.admin.Problem;
import io.skerry.control.timing.WaitMeter;
import io.skerry.control.wire.ControlMessage;
import io.skerry.control.wire.Delta;
import io.skerry.control.wire.GatewayIdentity;
import io.skerry.control.wire.NodeStatus;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A gateway's link: its identity and routes come in, and operators' requests go out. */
public final class GatewayLink extends ControlLink {
  private static final int MAX_CALLS = 4096;

  /** A call fails once no controller has said a word about it for 10 s. */
  private static final int BEATS_UNTIL_UNAVAILABLE = 40;

  private static final int BEATS_PER_RESEND = 2;

  /** An outage is over once the controller has not repeated it for 2 s. */
  private static final int BEATS_PER_OUTAGE = 8;

  /** After 5 s, longer than a takeover, errors also say that no controller is active. */
  private static final int BEATS_UNTIL_ALONE = 20;

  private static final class PendingCall {
    final ControlMessage.Call message;
    final Consumer<AdminReply> onReply;
    int silentBeats;

    PendingCall(ControlMessage.Call message, Consumer<AdminReply> onReply) {
      this.message = message;
      this.onReply = onReply;
    }
  }

  private final RouteTable routes;
  private final Consumer<GatewayIdentity> onIdentity;
  private final Map<Long, PendingCall> calls = new LinkedHashMap<>();
  private final RollCaller rollCaller;
  private final WaitMeter waits = new WaitMeter();
  private boolean identified;
  private boolean complaining;
  private volatile ControlMessage.@Nullable Outage outage;
  private int outageBeatsLeft;
  private long beatsAlone;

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
    watchSettings(settings -> routes.apply(RegionLayout.of(context.cluster(), settings)));
  }

  public RouteTable routes() {
    return routes;
  }

  /** Where the gateway records how long its writes wait. */
  public WaitMeter waits() {
    return waits;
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

  /** Drives a request to exactly one reply, across changes of controller. */
  public void call(AdminRequest request, Consumer<AdminReply> onReply) {
    if (request instanceof AdminRequest.ListProblems && !connected()) {
      context
          .loop()
          .post(() -> onReply.accept(new AdminReply.Problems(List.of(Problem.NO_CONTROLLER))));
      return;
    }
    if (calls.size() >= MAX_CALLS) {
      AdminReply busy = unavailable(MAX_CALLS + " admin requests are already waiting");
      context.loop().post(() -> onReply.accept(busy));
      return;
    }
    var message = new ControlMessage.Call(context.loop().random().nextLong(), request);
    calls.put(message.id(), new PendingCall(message, onReply));
    sendToActive(message);
  }

  /** Says that writes wait for a storage node that is silent. Repeat it while that lasts. */
  public void complainOfSilence() {
    complaining = true;
  }

  @Override
  protected NodeStatus status() {
    return new NodeStatus.Gateway(!identified);
  }

  @Override
  protected void apply(Delta delta) {
    routes.apply(delta.facts());
  }

  @Override
  protected void acknowledged(ControlMessage.Ack ack) {
    if (!identified && ack.identity().isPresent()) {
      identified = true;
      onIdentity.accept(ack.identity().get());
    }
  }

  @Override
  protected void handle(Address from, ControlMessage message) {
    if (message instanceof ControlMessage.Answer answer) {
      PendingCall call = calls.remove(answer.id());
      if (call != null) {
        call.onReply.accept(answer.reply());
      }
    } else if (message instanceof ControlMessage.Outage told) {
      outage = told;
      outageBeatsLeft = BEATS_PER_OUTAGE;
    } else if (message instanceof ControlMessage.Working working) {
      PendingCall call = calls.get(working.id());
      if (call != null) {
        call.silentBeats = 0;
      }
    }
  }

  @Override
  protected void sessionStarted() {
    calls.values().forEach(call -> sendToActive(call.message));
  }

  @Override
  protected void beforeBeat(boolean withStatus) {
    if (outageBeatsLeft > 0 && --outageBeatsLeft == 0) {
      outage = null;
    }
    beatsAlone = connected() ? 0 : beatsAlone + 1;
    if (beatsAlone > BEATS_UNTIL_ALONE) {
      outage = new ControlMessage.Outage(Problem.NO_CONTROLLER.text(), false);
      outageBeatsLeft = 1;
    }
    Address controller = active();
    if (complaining && controller != null) {
      complaining = false;
      rollCaller.complain(controller);
    }
    for (PendingCall call : List.copyOf(calls.values())) {
      if (++call.silentBeats >= BEATS_UNTIL_UNAVAILABLE) {
        calls.remove(call.message.id());
        call.onReply.accept(
            unavailable(
                "no active controller has answered for 10 s. "
                    + Problem.NO_CONTROLLER.why()
                    + " "
                    + Problem.NO_CONTROLLER.remedy()));
      } else if (call.silentBeats % BEATS_PER_RESEND == 0) {
        sendToActive(call.message);
      }
    }
  }

  private static AdminReply unavailable(String cause) {
    return new AdminReply.Failed(AdminReply.Failed.Kind.UNAVAILABLE, cause);
  }
}

package io.skerry.control;

import io.skerry.base.env.Address;
import io.skerry.base.env.Loop;
import io.skerry.control.admin.AdminReply;
import io.skerry.control.admin.AdminRequest;
import io.skerry.control.wire.ControlMessage;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;

/**
 * The operators' requests that a gateway has under way. The controller makes a change only if the
 * gateway confirms, after the change has its place in the order, that the requester still waits. So
 * a request that was given up can never follow the one that repeats or undoes it.
 */
final class AdminCalls {
  private static final int MAX_CALLS = 4096;

  /** A call fails once no controller has said a word about it for 10 s. */
  private static final int BEATS_UNTIL_UNAVAILABLE = 40;

  private static final int BEATS_PER_RESEND = 2;

  /** A change that was held up for longer may have been given up, and followed by writes. */
  private static final long STALE_MILLIS = 5_000;

  /** No requester gives a change up sooner. */
  private static final long PATIENCE_MILLIS = 1_000;

  /** A longer gap between beats is a pause, and a longer wait to be read is as bad as one. */
  private static final long PAUSE_NANOS = 1_000_000_000;

  private static final class Pending {
    final ControlMessage.Call message;
    final Requester requester;
    final Consumer<AdminReply> onReply;
    final long calledNanos;

    /** Since when a pause, or the requests before it, may have held the request up. */
    OptionalLong unreadSinceNanos;

    int silentBeats;

    Pending(
        ControlMessage.Call message,
        Requester requester,
        Consumer<AdminReply> onReply,
        long calledNanos,
        OptionalLong unreadSinceNanos) {
      this.message = message;
      this.requester = requester;
      this.onReply = onReply;
      this.calledNanos = calledNanos;
      this.unreadSinceNanos = unreadSinceNanos;
    }
  }

  private final Loop loop;
  private final GatewayLink link;
  private final Map<Long, Pending> calls = new LinkedHashMap<>();
  private final long process;
  private long nextNumber;
  private long awakeNanos;

  /** When the latest pause of this loop began and ended. */
  private long pausedNanos;

  private long wokeNanos;

  AdminCalls(Loop loop, long process, GatewayLink link) {
    this.process = process;
    this.loop = loop;
    this.link = link;
    awakeNanos = loop.nowNanos();
    pausedNanos = awakeNanos - PAUSE_NANOS;
    wokeNanos = pausedNanos;
  }

  void call(AdminRequest request, Requester requester, Consumer<AdminReply> onReply) {
    if (calls.size() >= MAX_CALLS) {
      AdminReply busy = unavailable(MAX_CALLS + " admin requests are already waiting");
      loop.post(() -> onReply.accept(busy));
      return;
    }
    noticePause();
    var message =
        new ControlMessage.Call(
            loop.random().nextLong(), request, true, requester.name(), serialFor(request));
    OptionalLong unreadSince = heldUpSince(requester);
    calls.put(message.id(), new Pending(message, requester, onReply, loop.nowNanos(), unreadSince));
    link.sendCall(message);
  }

  private OptionalLong heldUpSince(Requester requester) {
    long arrivedNanos = loop.nowNanos() - requester.age().toNanos();
    if (wokeNanos - arrivedNanos >= 0) {
      return OptionalLong.of(arrivedNanos + Math.min(0, pausedNanos - arrivedNanos));
    }
    return requester.held().toNanos() > PAUSE_NANOS
        ? OptionalLong.of(arrivedNanos)
        : OptionalLong.empty();
  }

  private Optional<ControlMessage.Serial> serialFor(AdminRequest request) {
    if (request.effect() != AdminRequest.Effect.SETTINGS) {
      return Optional.empty();
    }
    long number = nextNumber++;
    long floor =
        calls.values().stream()
            .flatMap(call -> call.message.serial().stream())
            .findFirst()
            .map(ControlMessage.Serial::number)
            .orElse(number);
    return Optional.of(new ControlMessage.Serial(process, number, floor));
  }

  void onConfirm(Address controller, ControlMessage.Confirm question) {
    Consumer<Boolean> answer =
        wanted ->
            link.send(
                controller, new ControlMessage.Confirmed(question.id(), question.place(), wanted));
    noticePause();
    Pending call = calls.get(question.id());
    if (call != null && mayBeOvertaken(call, Math.min(question.quietMillis(), STALE_MILLIS))) {
      end(
          question.id(),
          unavailable(
              "this gateway was paused, or left the request unread for long, so"
                  + " it may be out of date; send it again if it is still wanted"));
      answer.accept(false);
    } else if (call != null
        && question.rivalMillis().filter(ago -> mayPrecede(call, ago)).isPresent()) {
      end(
          question.id(),
          unavailable(
              "the same delete, or a change to a longer period, may have been made while this"
                  + " request's connection was silent, so it may be a late copy; send it again if"
                  + " it is still wanted"));
      answer.accept(false);
    } else if (call != null) {
      call.requester
          .presence()
          .check(
              waiting ->
                  loop.post(
                      () -> {
                        if (!waiting) {
                          end(question.id(), unavailable("the caller has left"));
                        }
                        answer.accept(calls.containsKey(question.id()));
                      }));
    } else {
      answer.accept(false);
    }
  }

  void onAnswer(Address controller, ControlMessage.Answer answer) {
    // What a deposed controller could not do, the active one may be doing. One that the heartbeats
    // have told of its successor only passes on that one's answers.
    if (controller.equals(link.active())
        || !link.connected()
        || !(answer.reply() instanceof AdminReply.Failed)) {
      end(answer.id(), answer.reply());
    }
  }

  void onWorking(long id) {
    Pending call = calls.get(id);
    if (call != null) {
      call.silentBeats = 0;
    }
  }

  void resendAll() {
    calls.values().forEach(call -> link.sendCall(call.message));
  }

  void beat() {
    noticePause();
    for (Pending call : List.copyOf(calls.values())) {
      if (++call.silentBeats >= BEATS_UNTIL_UNAVAILABLE) {
        end(
            call.message.id(),
            unavailable(
                "no active controller has answered for 10 s. "
                    + link.noController().why()
                    + " "
                    + link.noController().remedy()));
      } else if (call.silentBeats % BEATS_PER_RESEND == 0) {
        link.sendCall(call.message);
      }
    }
  }

  /**
   * A requester can give up and leave its connection open, as one behind a careless proxy does. The
   * clock is all that hints at that, and it can only cause a refusal.
   */
  private boolean mayBeOvertaken(Pending call, long quietMillis) {
    return call.unreadSinceNanos.stream()
        .anyMatch(since -> Duration.ofNanos(loop.nowNanos() - since).toMillis() > quietMillis);
  }

  /** Whether it can have been sent, and given up, before a change that began so long ago. */
  private boolean mayPrecede(Pending call, long agoMillis) {
    Duration age = call.requester.greatestAge().plusNanos(loop.nowNanos() - call.calledNanos);
    return call.requester.greatestAge().toMillis() >= PATIENCE_MILLIS
        && age.toMillis() - agoMillis >= PATIENCE_MILLIS;
  }

  private void noticePause() {
    long now = loop.nowNanos();
    if (now - awakeNanos > PAUSE_NANOS) {
      pausedNanos = awakeNanos;
      wokeNanos = now;
      for (Pending call : calls.values()) {
        call.unreadSinceNanos = OptionalLong.of(call.unreadSinceNanos.orElse(awakeNanos));
      }
    }
    awakeNanos = now;
  }

  private void end(long id, AdminReply reply) {
    Pending call = calls.remove(id);
    if (call != null) {
      call.onReply.accept(reply);
    }
  }

  private static AdminReply unavailable(String cause) {
    return new AdminReply.Failed(AdminReply.Failed.Kind.UNAVAILABLE, cause);
  }
}

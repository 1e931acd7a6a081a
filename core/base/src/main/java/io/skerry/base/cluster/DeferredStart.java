package io.skerry.base.cluster;

import io.skerry.base.codec.Tag;
import io.skerry.base.env.Address;
import io.skerry.base.env.LatePuts;
import io.skerry.base.env.Loop;
import io.skerry.base.env.Network;
import io.skerry.base.env.ObjectStore;
import io.skerry.base.env.Protocol;
import io.skerry.base.env.RetriedJob;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The start of a gateway or storage node while the object store is away. It runs as the incarnation
 * that it is going to ask for. Its peers let it in on the word of processes that its {@link
 * LastStart} had met, and any start that the store has recorded since then keeps it out.
 *
 * <p>Nothing shows that its {@code --store} is still theirs: it may come back as a copy, and files
 * put there would be lost to the cluster. So the node has no store until it has recorded its
 * incarnation in its own, and a controller or log node has found that in the cluster's. If either
 * fails, or its directory takes no note of it, the process ends, and the next start is an ordinary
 * one.
 */
public final class DeferredStart {
  private static final Logger LOG = LoggerFactory.getLogger(DeferredStart.class);
  private static final Duration ASK_EVERY = Duration.ofMillis(250);

  /** Processes that have all been replaced since know none of this node's vouchers. */
  private static final int UNANSWERED_MAX = 120;

  /** Log nodes are many, so they are asked in turn, and only after this many rounds. */
  private static final int ROUNDS_FOR_CONTROLLERS = 8;

  private static final Duration DIRECTORY_PATIENCE = Duration.ofSeconds(30);

  /** What differs between a real process and a simulated one. */
  public interface Steps {
    /** Blocks. Fails while it holds no cluster, as an unmounted directory does. */
    ObjectStore openStore() throws IOException;

    /** Blocks, and may be repeated. The rest of an ordinary start's records in the store. */
    default void record(ObjectStore store, Incarnation start) throws IOException {}

    /** Blocks. An ordinary start's note in the node's directory. */
    void note(Incarnation start) throws IOException;

    void endProcess(String why);
  }

  /** Between such a node and the controllers or log nodes. */
  public sealed interface Message {
    Protocol<Message> PROTOCOL = Protocol.of(22, Message.class);
  }

  /** Asks whether a start is its node's newest in the recipient's store. */
  @Tag(1)
  public record Find(Incarnation start) implements Message {}

  /** Answers a {@link Find} at once, since the store may take long. */
  @Tag(2)
  public record Looking() implements Message {}

  /** The outcome of a look that the store has answered. */
  @Tag(3)
  public record Found(long token, boolean isNewest) implements Message {}

  private final LastStart last;
  private final Incarnation self;
  private final Steps steps;
  private final WithheldStore store;

  public DeferredStart(LastStart last, long token, LatePuts latePuts, Steps steps) {
    this.last = last;
    this.steps = steps;
    self = new Incarnation(last.incarnation().node(), last.incarnation().number() + 1, token);
    store = new WithheldStore(latePuts, steps);
  }

  public Incarnation incarnation() {
    return self;
  }

  /** The node's store, whose calls fail until the start is complete. */
  public ObjectStore store() {
    return store;
  }

  /** Call on the loop, before the first message. It goes on until the start is complete. */
  public void begin(NodeContext context) {
    context.peers().resume(last);
    new Completion(context).register();
  }

  /** Has a controller or log node answer such nodes. */
  public static void answerFor(NodeContext hub) {
    new Finder(hub).open();
  }

  private final class Completion {
    private final NodeContext context;
    private final RetriedJob job;
    private final Network.Channel<Message> channel;
    private Optional<ObjectStore> unconfirmed = Optional.empty();
    private int unanswered;
    private int rounds;

    Completion(NodeContext context) {
      this.context = context;
      job = new RetriedJob(context.loop(), Loop.Pool.IO);
      channel = context.network().open(Message.PROTOCOL, (_, message) -> receive(message));
    }

    void register() {
      job.run(
          () -> {
            ObjectStore found = steps.openStore();
            return takeNumber(found) ? Optional.of(found) : Optional.<ObjectStore>empty();
          },
          registered -> {
            unconfirmed = registered;
            if (registered.isEmpty()) {
              steps.endProcess("the store's latest start of this node is not this directory's");
            }
            ask();
          },
          this::report);
    }

    private void report(Exception failure, boolean first) {
      if (first) {
        LOG.warn("cannot yet record this start in the object store: {}", failure.toString());
      }
    }

    private boolean takeNumber(ObjectStore found) throws IOException {
      Incarnation before = last.incarnation();
      Optional<Incarnation> newest = NodeDirectory.newest(found, self.node());
      if (newest.filter(stored -> stored.number() + 1 == before.number()).isPresent()
          && !NodeDirectory.rulesOut(found, before)) {
        // The store went away as that start asked for its number. An older copy never heard of it.
        newest = NodeDirectory.register(found, self.node(), before.token());
      }
      if (newest.equals(Optional.of(before))) {
        newest = NodeDirectory.register(found, self.node(), self.token());
      }
      return newest.equals(Optional.of(self));
    }

    private void ask() {
      if (unconfirmed.isEmpty()) {
        return;
      } else if (++unanswered > UNANSWERED_MAX) {
        steps.endProcess(
            "no controller or log node that it knows has answered since the store came back");
        return;
      }
      context
          .peers()
          .hubs(Role.CONTROLLER)
          .forEach(hub -> channel.send(hub.node().address(), new Find(self)));
      List<Incarnation> logNodes = context.peers().hubs(Role.LOG);
      if (++rounds > ROUNDS_FOR_CONTROLLERS && !logNodes.isEmpty()) {
        channel.send(logNodes.get(rounds % logNodes.size()).node().address(), new Find(self));
      }
      context.loop().after(ASK_EVERY, this::ask);
    }

    private void receive(Message message) {
      unanswered = 0;
      if (message instanceof Found found
          && found.token == self.token()
          && unconfirmed.isPresent()) {
        ObjectStore confirmed = unconfirmed.get();
        unconfirmed = Optional.empty();
        if (found.isNewest) {
          complete(confirmed);
        } else {
          steps.endProcess(
              "the cluster's store lacks this start, so --store is a copy of it, or the node was"
                  + " started again");
        }
      }
    }

    private void complete(ObjectStore confirmed) {
      job.run(
          () -> {
            steps.record(confirmed, self);
            return confirmed;
          },
          this::noteAndRelease,
          this::report);
    }

    /** The node's probes pass meanwhile, so nobody would relieve it of its regions. */
    private void noteAndRelease(ObjectStore confirmed) {
      Loop loop = context.loop();
      loop.after(
          DIRECTORY_PATIENCE,
          () -> {
            if (context.peers().isUnstored()) {
              steps.endProcess("its directory does not answer");
            }
          });
      loop.offload(
          Loop.Pool.IO,
          () -> {
            steps.note(self);
            return confirmed;
          },
          _ -> {
            LOG.info("the object store is back, and has this start on record");
            context.peers().onStored();
            store.release(confirmed);
          },
          failure -> steps.endProcess("its directory cannot be written: " + failure));
    }
  }

  private static final class Finder {
    private final NodeContext context;
    private final Set<Incarnation> sought = new HashSet<>();
    private Network.Channel<Message> channel = (_, _) -> {};

    Finder(NodeContext context) {
      this.context = context;
    }

    void open() {
      channel = context.network().open(Message.PROTOCOL, this::receive);
    }

    private void receive(Address from, Message message) {
      if (message instanceof Find(Incarnation start)) {
        channel.send(from, new Looking());
        if (sought.add(start)) {
          context
              .loop()
              .offload(
                  Loop.Pool.IO,
                  () -> NodeDirectory.newest(context.store(), start.node()),
                  newest -> {
                    sought.remove(start);
                    newest.ifPresent(context.peers()::learn);
                    channel.send(from, new Found(start.token(), newest.equals(Optional.of(start))));
                  },
                  _ -> sought.remove(start));
        }
      }
    }
  }
}

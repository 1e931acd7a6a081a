package io.skerry.gateway.replicas;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.skerry.base.cluster.ClusterSettings;
import io.skerry.base.cluster.NodeContext;
import io.skerry.base.cluster.Setting;
import io.skerry.base.env.Address;
import io.skerry.base.env.Loop;
import io.skerry.base.env.Metrics;
import io.skerry.control.GatewayLink;
import io.skerry.gateway.GatewayNode;
import io.skerry.gateway.WriteResult;
import io.skerry.gateway.limits.Sender;
import io.skerry.gateway.replicas.ReplicaMessage.Pair;
import io.skerry.rows.Partitioner;
import io.skerry.rows.RoutedRows;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Leaves out the standby's copy of each sample of an HA pair, and takes the replica label off the
 * rest. Each gateway elects by itself, but acknowledges what it has left out only once the others
 * have {@link Agreement agreed}. While they do not answer it leaves nothing out, since two copies
 * in one series keep sums right, and none would not.
 */
public final class Replicas {
  /** What to write in place of a request's rows, and who is to hear how that ends. */
  public record Elected(RoutedRows rows, Sender sender) {}

  /** Takes a write on the loop. */
  public interface Writer {
    void write(RoutedRows rows, long arrivedNanos, Sender sender);
  }

  /** The label in which the senders of a pair differ, or an empty text. */
  public static final Setting<String> LABEL = Setting.of("replica-label", String.class, "");

  /** A gateway of an earlier format level would go on storing each replica with its label. */
  private static final int FORMAT_LEVEL = 2;

  private final Loop loop;
  private final Partitioner partitioner;
  private final Horizon horizon;
  private final Pairs pairs;
  private final Agreement agreement;
  private final Reserve reserve;
  private final Metrics.Counter standbyPoints;
  private volatile byte[] label = new byte[0];

  /**
   * Call it on the loop.
   *
   * @param gateways the other gateways that have ever started; empty until that is known
   * @param writer takes a standby's earlier samples when it takes over
   */
  public Replicas(
      NodeContext context,
      GatewayNode gateway,
      Supplier<Optional<Collection<Address>>> gateways,
      Writer writer) {
    loop = context.loop();
    partitioner = gateway.partitioner();
    GatewayLink link = gateway.controlLink();
    long memoryBytes = gateway.settings().memoryBytes();
    horizon = new Horizon(context);
    pairs = new Pairs(memoryBytes / 8, horizon::nanos);
    agreement = new Agreement(context, new Peers(loop, link, gateways), pairs);
    reserve = new Reserve(loop, pairs, partitioner, new Fills(loop, link, writer), memoryBytes / 4);
    standbyPoints =
        context
            .metrics()
            .counter(
                "skerry_gateway_standby_points_total",
                "Points left out because the other replica of an HA pair is stored");
    configure(link.settings());
    link.watchSettings(this::configure);
  }

  /** The setting's value for a name or for {@code none}, or an IllegalArgumentException. */
  public static String labelOf(String name, int formatLevel) {
    if (name.equals("none")) {
      return "";
    } else if (!name.matches("[a-zA-Z_][a-zA-Z0-9_]{0,127}") || name.equals("__name__")) {
      throw new IllegalArgumentException("the replica label must be a label's name, or none");
    } else if (ReplicaRows.namesTarget(name)) {
      throw new IllegalArgumentException(
          "the replica label cannot be " + name + ", which tells different senders apart");
    } else if (formatLevel < FORMAT_LEVEL) {
      throw new IllegalArgumentException("a replica label needs `skerry upgrade --finalize` first");
    }
    return name;
  }

  /** Takes in the id of the cluster's latest delete, on the loop. */
  public void onLastDelete(long id) {
    reserve.onLastDelete(id);
  }

  /** Any thread may call it. */
  public Elected elect(RoutedRows rows, Sender sender) {
    byte[] name = label;
    if (name.length == 0) {
      return new Elected(rows, sender);
    }
    ReplicaRows sorted = new ReplicaRows(rows, name);
    if (sorted.scrapes().isEmpty()) {
      return new Elected(rows, sender);
    }
    // A timestamp far ahead would otherwise keep its sender elected long after it has died.
    long now = TimeUnit.MILLISECONDS.toNanos(loop.wallMillis());
    List<Election> elections = new ArrayList<>();
    List<Pair> changed = new ArrayList<>();
    for (Scrape scrape : sorted.scrapes()) {
      long oldest = Math.min(scrape.oldestNanos, now);
      long newest = Math.min(scrape.newestNanos, now);
      elections.add(
          pairs.elect(
              scrape.target, scrape.sharedLabels(), scrape.replica, oldest, newest, changed));
    }
    if (!changed.isEmpty()) {
      loop.post(() -> agreement.tell(changed));
    }
    if (!agreement.inTouch()) {
      return new Elected(sorted.withoutLabel(sorted.all(), partitioner), sender);
    }
    LeftOut leftOut = new LeftOut(sorted, elections);
    RoutedRows kept = leftOut.rest(partitioner);
    int points = rows.points() - kept.points();
    return new Elected(
        kept, leftOut.isEmpty() ? sender : new AfterAgreement(sender, leftOut, points));
  }

  private void configure(ClusterSettings settings) {
    label = settings.get(LABEL).getBytes(UTF_8);
  }

  /** Passes a write's success on once the other gateways agree with what it left out. */
  private final class AfterAgreement implements Sender {
    private final Sender sender;
    private final LeftOut leftOut;
    private final int leftOutPoints;

    AfterAgreement(Sender sender, LeftOut leftOut, int leftOutPoints) {
      this.sender = sender;
      this.leftOut = leftOut;
      this.leftOutPoints = leftOutPoints;
    }

    @Override
    public void onResult(WriteResult result) {
      if (result instanceof WriteResult.Stored) {
        List<Pair> judging = leftOut.pairsIn(pairs);
        judging.forEach(pair -> horizon.onLeftOut(pair.election().judgedThroughNanos()));
        agreement.propose(judging, heard -> sender.onResult(outcome(heard)));
      } else {
        sender.onResult(result);
      }
    }

    /** The resend that a doubt asks for finds this gateway out of touch, or better informed. */
    private WriteResult outcome(boolean heard) {
      if (!heard) {
        return new WriteResult.InDoubt("another gateway has not said which HA replica it stores");
      } else if (!leftOut.standsIn(pairs)) {
        return new WriteResult.InDoubt("another gateway has just elected another HA replica");
      }
      standbyPoints.add(leftOutPoints);
      reserve.add(leftOut, sender);
      return new WriteResult.Stored();
    }

    @Override
    public int ownPoints(RoutedRows rows) {
      return sender.ownPoints(rows);
    }

    @Override
    public @Nullable Sender withoutPoints(int points, String cause) {
      Sender rest = sender.withoutPoints(points, cause);
      return rest == null ? null : new AfterAgreement(rest, leftOut, leftOutPoints);
    }

    @Override
    public void onOverLimit(String cause, Duration wait) {
      sender.onOverLimit(cause, wait);
    }

    @Override
    public boolean hasLeft() {
      return sender.hasLeft();
    }

    @Override
    public int sender() {
      return sender.sender();
    }

    @Override
    public String token() {
      return sender.token();
    }

    @Override
    public String host() {
      return sender.host();
    }
  }
}

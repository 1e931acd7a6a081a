package io.skerry.gateway.limits;

import io.skerry.base.cluster.NodeContext;
import io.skerry.base.env.Address;
import io.skerry.base.env.Loop;
import io.skerry.base.env.Network;
import io.skerry.control.admin.Problem;
import io.skerry.gateway.GatewayNode;
import io.skerry.gateway.PackedRows;
import io.skerry.gateway.WriteListener;
import io.skerry.gateway.WriteResult;
import io.skerry.rows.RoutedRows;
import io.skerry.write.SeriesMessage;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Stands in front of a gateway's admission, and holds writes to their token's limits. Only a limit
 * on new series makes it look at every row. Used on the loop.
 */
public final class Limiter {
  // How soon the other gateways hear: at once of series, as an hour's worth can come in one write.
  private static final Duration TELL_LIMITED_SERIES = Duration.ZERO;
  private static final Duration TELL_LIMITED_POINTS = Duration.ofMillis(100);
  private static final Duration TELL_OTHERWISE = Duration.ofSeconds(1);

  /** A write that others keep from its room is counted again after this, or its age if more. */
  private static final Duration RECOUNT_MIN = Duration.ofMillis(20);

  private static final Duration RECOUNT_MAX = Duration.ofMillis(400);

  private final Loop loop;
  private final GatewayNode gateway;
  private final Ledger ledger;
  private final SeriesChecks checks;
  private final PendingSeries claims;
  private final GrowthSampler sampler;

  public Limiter(NodeContext context, GatewayNode gateway, List<String> tokens) {
    this.gateway = gateway;
    loop = context.loop();
    ledger = new Ledger(context, gateway.controlLink());
    expect(tokens);
    Network.Channel<SeriesMessage> channel =
        context.network().open(SeriesMessage.PROTOCOL, this::receive);
    checks = new SeriesChecks(context, gateway, channel);
    claims = new PendingSeries(loop, channel);
    sampler = new GrowthSampler(loop, gateway, channel, this::grow);
  }

  /** Has these tokens' metrics show 0 until they write, so that a monitor sees their first rise. */
  public void expect(List<String> tokens) {
    tokens.forEach(ledger::account);
  }

  /** The memory of writes whose new series are being counted. */
  public long heldBytes() {
    return checks.waitingBytes() + claims.heldBytes();
  }

  public TokenUsage usage(String token) {
    return ledger.account(token).usage(loop.nowNanos());
  }

  /** One for each token that has lately had data left out, at any gateway. */
  public List<Problem> problems() {
    return ledger.problems();
  }

  public void noteLeftOut(String token, LeftOut leftOut) {
    if (leftOut.count() > 0) {
      Account account = ledger.account(token);
      account.leaveOut(leftOut, loop.nowNanos());
      ledger.tell(account, TELL_OTHERWISE);
    }
  }

  /** As {@link GatewayNode#write}, but the sender may hear of a limit inside this call. */
  public void write(PackedRows packed, long arrivedNanos, Sender sender) {
    RoutedRows rows = packed.rows();
    Account account = ledger.account(sender.token());
    // Judged before the write is counted, so that one of any size can get in.
    long waitNanos = account.points.nanosUntilRoom(1, loop.nowNanos());
    if (waitNanos > 0) {
      countRefusal(account, Limit.POINTS_PER_SECOND);
      sender.onOverLimit(
          "the token %s is over its limit of %d points a second"
              .formatted(account.token, account.points.limit()),
          Duration.ofNanos(waitNanos));
      return;
    }
    usePoints(account, rows.points());
    Charged write = new Charged(account, rows, sender);
    if (!account.newSeries.isSet()) {
      gateway.write(packed, arrivedNanos, write);
    } else if (heldBytes() >= gateway.settings().memoryBytes() / 4) {
      write.onResult(new WriteResult.Refused("too many writes wait for a count of new series"));
    } else {
      count(rows, write, arrivedNanos);
    }
  }

  private void count(RoutedRows rows, Charged write, long arrivedNanos) {
    double room = write.account.newSeries.room(loop.nowNanos());
    checks.count(
        rows,
        write.account,
        write.sender.host(),
        check -> onChecked(check, room, write, arrivedNanos));
  }

  /**
   * Either keeps room for all the write's new series, or goes on without them.
   *
   * <p>Series are charged once stored, so none that had been charged when the leaders were asked is
   * among the new. Later charges, and writes on their way, may be for these very series. So only
   * {@code roomWhenAsked} can show that they do not fit.
   */
  private void onChecked(
      SeriesChecks.Check check, double roomWhenAsked, Charged write, long arrivedNanos) {
    long now = loop.nowNanos();
    double room = write.account.newSeries.room(now);
    Growth growth = check.growth();
    Account account = write.account;
    boolean doubtful = !check.isWhole() && !check.isSure();
    long taken = account.reservedSeries(now) + (doubtful ? account.doubtfulSeries(now) : 0);
    // A fault must not stop a token that keeps to its limit, nor free one that does not.
    if (!check.isWhole() && account.newSeries.isSet() && account.isGrowingTooFast(now)) {
      countRefusal(account, Limit.NEW_SERIES_PER_HOUR);
      write.onResult(
          new WriteResult.Refused(
              "the token %s is at its limit of new series, and some regions cannot yet tell which are new"
                  .formatted(account.token)));
    } else if (!account.tryPassPending(check.pendingSeries(), now)) {
      countAgain(check, write, arrivedNanos);
    } else if (growth == null) {
      gateway.write(gateway.pack(check.rows()), arrivedNanos, write);
    } else if (ledger.awaitsCounts()) {
      countAgain(check, write, arrivedNanos);
    } else if (growth.newSeries() + taken <= room) {
      reserve(account, growth.newSeries());
      write.claim =
          claims.open(check.shares(), unpaid -> charge(account, growth, unpaid, doubtful));
      gateway.write(gateway.pack(check.rows()), arrivedNanos, write);
    } else if (check.isSure() && growth.newSeries() > Math.max(room, roomWhenAsked)) {
      writeKnownSeries(check, growth, write, arrivedNanos);
    } else {
      countAgain(check, write, arrivedNanos);
    }
  }

  private void countAgain(SeriesChecks.Check check, Charged write, long arrivedNanos) {
    Duration age = Duration.ofNanos(loop.nowNanos() - arrivedNanos);
    Duration delay =
        Duration.ofNanos(Math.clamp(age.toNanos(), RECOUNT_MIN.toNanos(), RECOUNT_MAX.toNanos()));
    if (age.plus(delay)
            .plus(SeriesMessage.DEADLINE)
            .compareTo(gateway.settings().admissionDeadline())
        < 0) {
      checks.hold(check, delay, () -> count(check.rows(), write, arrivedNanos));
    } else {
      countRefusal(write.account, Limit.NEW_SERIES_PER_HOUR);
      write.onResult(
          new WriteResult.Refused(
              "it is not yet known whether the new series fit in the limit of the token "
                  + write.account.token));
    }
  }

  private void reserve(Account account, long series) {
    account.reserveSeries(series);
    ledger.tell(account, TELL_LIMITED_SERIES);
  }

  private void charge(Account account, Growth reserved, long unpaid, boolean doubtful) {
    reserve(account, -reserved.newSeries());
    if (doubtful) {
      account.addDoubtful(unpaid, loop.nowNanos());
    } else if (unpaid > 0) {
      grow(account, reserved.withCount(unpaid));
    }
  }

  /** A refusal that the sender repeats would hold up its known series too, which queue behind. */
  private void writeKnownSeries(
      SeriesChecks.Check check, Growth growth, Charged write, long arrivedNanos) {
    Account account = write.account;
    account.refuseSeries(growth.newSeries(), loop.nowNanos());
    countRefusal(account, Limit.NEW_SERIES_PER_HOUR);
    // A text that asks for a retry holds no labels, since agents drop a batch on certain words.
    String limit =
        "would take the token %s over its limit of %d an hour"
            .formatted(account.token, account.newSeries.limit());
    KnownRows judged = check.knownRows();
    RoutedRows known = judged.build(gateway.partitioner());
    String cause =
        "%d new series, such as %s, %s".formatted(growth.newSeries(), growth.example(), limit);
    int leftOut = write.points - known.points();
    Sender rest = write.sender.withoutPoints(judged.newPoints(), check.rows().points(), cause);
    usePoints(account, rest == null ? -write.points : -leftOut);
    if (rest != null) {
      gateway.write(gateway.pack(known), arrivedNanos, new Charged(account, known, rest));
    } else {
      noteLeftOut(account.token, LeftOut.of(1, List.of(cause)));
    }
  }

  private void usePoints(Account account, long points) {
    account.usePoints(points, loop.nowNanos());
    ledger.tell(account, account.points.isSet() ? TELL_LIMITED_POINTS : TELL_OTHERWISE);
  }

  private void grow(Account account, Growth growth) {
    ledger.grow(account, growth);
    ledger.tell(account, account.newSeries.isSet() ? TELL_LIMITED_SERIES : TELL_OTHERWISE);
  }

  private void countRefusal(Account account, Limit limit) {
    account.refuse(limit, loop.nowNanos());
    ledger.tell(account, TELL_OTHERWISE);
  }

  private void receive(Address from, SeriesMessage message) {
    if (message instanceof SeriesMessage.Counted counted) {
      checks.onCounted(from, counted);
    } else if (message instanceof SeriesMessage.Learned learned) {
      claims.onLearned(from, learned);
    } else if (message instanceof SeriesMessage.Probed probed) {
      sampler.onProbed(probed);
    }
  }

  /** A write whose points have been charged. */
  private final class Charged implements WriteListener {
    final Account account;
    final int points;
    final Sender sender;

    /** The rows, if the sampler has yet to see them. A checked write needs no sampling. */
    private @Nullable RoutedRows unsampled;

    PendingSeries.@Nullable Claim claim;

    Charged(Account account, RoutedRows rows, Sender sender) {
      this.account = account;
      points = rows.points();
      this.sender = sender;
      unsampled = account.newSeries.isSet() ? null : rows;
    }

    @Override
    public void onResult(WriteResult result) {
      account(result);
      sender.onResult(result);
    }

    @Override
    public @Nullable Runnable prepareStored() {
      Runnable answer = sender.prepareStored();
      if (answer != null) {
        account(new WriteResult.Stored());
      }
      return answer;
    }

    private void account(WriteResult result) {
      if (claim != null && result instanceof WriteResult.Stored) {
        claim.settle();
      } else if (claim != null) {
        claim.drop();
      }
      if (result instanceof WriteResult.Refused) {
        usePoints(account, -points);
      } else if (result instanceof WriteResult.Stored) {
        account.pointsStoredHere.add(points);
        noteLeftOut(account.token, sender.leftOut());
        sample();
      }
    }

    @Override
    public void onOverdue() {
      sample();
    }

    private void sample() {
      if (unsampled != null) {
        sampler.offer(account, unsampled, sender);
        unsampled = null;
      }
    }

    @Override
    public boolean hasLeft() {
      return sender.hasLeft();
    }

    @Override
    public int sender() {
      return sender.sender();
    }
  }
}

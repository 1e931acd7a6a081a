package io.skerry.query.fanout;

import io.skerry.promql.model.QueryException;
import io.skerry.query.protocol.ReadClient;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One read's places in the lanes of {@link Admission}. */
final class Places implements Lane.Listener {
  /**
   * All retries count as one token's reads. That is their budget: in a full window they get no more
   * turns than any token, and are refused as its reads would be.
   */
  private static final String RETRIES = " retries";

  private final ClusterReader reader;
  private final ReadRequest request;
  private final Runnable onWaiting;
  private final Consumer<QueryException> onRefused;
  private final long arrivedNanos;
  private final List<Admission.Turn> turns = new ArrayList<>();
  private Lane.@Nullable Place ofToken;
  private Lane.@Nullable Place amongLongReads;
  private long waitedNanos;
  private boolean judged;
  private boolean left;

  Places(
      ClusterReader reader,
      ReadRequest request,
      Runnable onWaiting,
      Consumer<QueryException> onRefused) {
    this.reader = reader;
    this.request = request;
    this.onWaiting = onWaiting;
    this.onRefused = onRefused;
    arrivedNanos = reader.loop.nowNanos();
  }

  void awaitFirstTurn(boolean fewRegions, Consumer<Admission.Turn> begin) {
    ReadClient client = request.client();
    Consumer<Admission.Turn> timed = timing(begin);
    Runnable joinWindow = () -> await(fewRegions, client, arrivedNanos, timed);
    if (request.concurrentMax() == 0) {
      joinWindow.run();
    } else {
      Lane lane = reader.admission.laneOf(client.token(), request.concurrentMax());
      ofToken = lane.new Place(client, arrivedNanos, this, joinWindow);
      reader.admission.join(ofToken);
    }
  }

  void awaitRetryTurn(boolean fewRegions, Consumer<Admission.Turn> begin) {
    var retries = new ReadClient(request.client().rank(), RETRIES, 0);
    await(fewRegions, retries, reader.loop.nowNanos(), timing(begin));
  }

  /** For how long it has waited for the turns that have come. */
  long waitedNanos() {
    return waitedNanos;
  }

  private Consumer<Admission.Turn> timing(Consumer<Admission.Turn> begin) {
    long sinceNanos = reader.loop.nowNanos();
    return turn -> {
      waitedNanos += reader.loop.nowNanos() - sinceNanos;
      begin.accept(turn);
    };
  }

  private void await(
      boolean fewRegions, ReadClient client, long sinceNanos, Consumer<Admission.Turn> begin) {
    Admission.Turn turn = reader.admission.newTurn(fewRegions, client, sinceNanos, this, begin);
    turns.removeIf(Admission.Turn::hasLeft);
    turns.add(turn);
    turn.join();
  }

  /** An export is left to go on, since its client may have had part of it. */
  void onCrowdsMostNodes() {
    if (!judged && !left && !request.streaming()) {
      judged = true;
      if (reader.admission.mustGiveWay(request.client().rank())) {
        onRefused("the cluster is overloaded, and puts live writes before long reads");
      }
    }
  }

  void onQueuedByNode() {
    if (amongLongReads == null && !left && !request.streaming()) {
      Lane lane = reader.admission.longReads();
      amongLongReads = lane.new Place(request.client(), arrivedNanos, this, () -> {});
      reader.admission.join(amongLongReads);
    }
  }

  /** The read is over. A turn that has not come goes first, or leaving another would grant it. */
  void leave() {
    left = true;
    List.copyOf(turns).reversed().forEach(Admission.Turn::leave);
    if (amongLongReads != null) {
      amongLongReads.leave();
    }
    if (ofToken != null) {
      ofToken.leave();
    }
  }

  @Override
  public void onWaiting() {
    // Of a long read the nodes say for how long it waits.
    if (amongLongReads == null) {
      onWaiting.run();
    }
  }

  @Override
  public void onRefused(String reason) {
    onRefused.accept(new QueryException(QueryException.Kind.UNAVAILABLE, reason));
  }
}

package io.skerry.bench.grid;

import io.skerry.bench.grid.Fleet.Kind;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * An endless stream of lines, cut into numbered batches. It maps both ways, from a batch to its
 * points and from a point to its batch, so a checker needs only each batch's outcome.
 *
 * <p>Meters are two thirds of the devices. A substation's feeder reports four times as often as a
 * meter, and one feeder in 400 a hundred times as often as the others. The fleets share the stream
 * in a cycle of turns. A turn is a whole batch when batches are grouped, and one line when
 * shuffled.
 */
public final class Grid {
  private static final int TURNS_PER_CYCLE = 101;

  private final Workload workload;
  private final List<Field> fields;
  private final List<ExtraLabel> extraLabels;
  private final List<Fleet> fleets = new ArrayList<>();
  private final int zones;
  private final int linesPerTurn;
  private final int[] fleetOfTurn = new int[TURNS_PER_CYCLE];
  private final int[] rankOfTurn = new int[TURNS_PER_CYCLE];
  private final int[][] turnsOfFleet;

  private record Share(Kind kind, int devices, double weight) {}

  public Grid(Workload workload) {
    this(workload, EarlierHour.NONE);
  }

  public Grid(Workload workload, EarlierHour hour) {
    this.workload = workload;
    this.fields = workload.population().source().fields(workload.fields());
    this.extraLabels = workload.population().source().extraLabels(workload.extraLabels());
    int devices = (int) (workload.series() / workload.fields());
    this.zones = Math.ceilDiv(devices, workload.population().devicesPerZone());
    this.linesPerTurn = workload.shuffled() ? 1 : workload.linesPerBatch();
    List<Share> shares = shares(devices);
    dealTurns(shares);
    this.turnsOfFleet = new int[shares.size()][];
    for (int index = 0; index < shares.size(); index++) {
      int fleet = index;
      turnsOfFleet[fleet] =
          IntStream.range(0, TURNS_PER_CYCLE).filter(turn -> fleetOfTurn[turn] == fleet).toArray();
      double shareOfLines = (double) turnsOfFleet[fleet].length / TURNS_PER_CYCLE;
      Share share = shares.get(fleet);
      fleets.add(new Fleet(share.kind, share.devices, zones, shareOfLines, workload, hour));
    }
  }

  private List<Share> shares(int devices) {
    int feeders =
        workload.population().substationsOnly() ? devices : workload.even() ? 0 : devices / 3;
    int busy = feeders / 400;
    List<Share> shares = new ArrayList<>();
    shares.add(new Share(Kind.METER, devices - feeders, devices - feeders));
    shares.add(new Share(Kind.FEEDER, feeders - busy, 4.0 * (feeders - busy)));
    shares.add(new Share(Kind.BUSY_FEEDER, busy, 400.0 * busy));
    double others = shares.stream().mapToDouble(Share::weight).sum();
    int hot = workload.hotPercent();
    shares.add(new Share(Kind.HOT_DEVICE, 1, others * hot / (100 - hot)));
    shares.removeIf(share -> share.weight == 0);
    return shares;
  }

  /** Gives each fleet a turn, then each further turn to the fleet furthest behind its share. */
  private void dealTurns(List<Share> shares) {
    int[] dealt = new int[shares.size()];
    for (int turn = 0; turn < TURNS_PER_CYCLE; turn++) {
      int next = 0;
      for (int fleet = 1; fleet < dealt.length; fleet++) {
        if (dealt[fleet] / shares.get(fleet).weight < dealt[next] / shares.get(next).weight) {
          next = fleet;
        }
      }
      fleetOfTurn[turn] = next;
      rankOfTurn[turn] = dealt[next]++;
    }
  }

  public Workload workload() {
    return workload;
  }

  public List<Field> fields() {
    return fields;
  }

  public List<ExtraLabel> extraLabels() {
    return extraLabels;
  }

  public List<Fleet> fleets() {
    return fleets;
  }

  public int zones() {
    return zones;
  }

  /** Turns this shard's number for a device, site or zone into the one in its label. */
  public long labelNumber(int local) {
    return (long) local * workload.shards() + workload.shard();
  }

  /** Points {@code line} at one line of a batch. */
  public void fill(long batch, int index, Line line) {
    long turn = workload.shuffled() ? batch * workload.linesPerBatch() + index : batch;
    int inCycle = (int) (turn % TURNS_PER_CYCLE);
    int fleet = fleetOfTurn[inCycle];
    long fleetTurn = turn / TURNS_PER_CYCLE * turnsOfFleet[fleet].length + rankOfTurn[inCycle];
    fleets.get(fleet).fill(fleetTurn * linesPerTurn + (workload.shuffled() ? 0 : index), line);
  }

  /** Returns the batch that carries a point. */
  public long batchOf(Fleet fleet, int device, int field, long pass) {
    int[] turns = turnsOfFleet[fleets.indexOf(fleet)];
    long fleetTurn = fleet.lineNumber(device, field, pass) / linesPerTurn;
    long turn =
        fleetTurn / turns.length * TURNS_PER_CYCLE + turns[(int) (fleetTurn % turns.length)];
    return workload.shuffled() ? turn / workload.linesPerBatch() : turn;
  }

  /** Returns how many of a fleet's passes have begun within the first {@code batches} batches. */
  public long passesWithin(Fleet fleet, long batches) {
    int[] turns = turnsOfFleet[fleets.indexOf(fleet)];
    long allTurns = workload.shuffled() ? batches * workload.linesPerBatch() : batches;
    long inLastCycle = Arrays.stream(turns).filter(t -> t < allTurns % TURNS_PER_CYCLE).count();
    long lines = (allTurns / TURNS_PER_CYCLE * turns.length + inLastCycle) * linesPerTurn;
    return Math.ceilDiv(lines, fleet.linesPerPass());
  }
}

package io.skerry.query.node;

import static io.skerry.base.env.Loop.Pool.LONG_QUERY;
import static io.skerry.base.env.Loop.Pool.QUERY;
import static io.skerry.base.env.Loop.Pool.URGENT_QUERY;
import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.query.node.SliceScheduler.Kind;
import io.skerry.query.node.SliceScheduler.Place;
import io.skerry.query.node.SliceScheduler.Size;
import io.skerry.query.protocol.ReadClient;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SliceSchedulerTest {
  private static final ReadClient RULES = new ReadClient(ReadClient.Rank.RULE, "", 0);

  private final SliceScheduler scheduler = new SliceScheduler(1);
  private final List<Place> started = new ArrayList<>();

  @Test
  void anUrgentScanStartsThoughOtherSlicesHoldEveryPlace() {
    for (Size size : List.of(Size.LONG, Size.SHORT, Size.GLANCE, Size.GLANCE)) {
      scheduler.submit(RULES, started::add, size, Kind.USUAL, false);
    }
    scheduler.submit(RULES, started::add, Size.GLANCE, Kind.URGENT, false);

    assertThat(started).map(Place::pool).containsExactly(LONG_QUERY, QUERY, QUERY, URGENT_QUERY);
  }

  @Test
  void scansOfManyRegionsLeaveTheShortLaneToOthers() {
    for (Kind kind : List.of(Kind.WIDE, Kind.WIDE, Kind.WIDE, Kind.USUAL)) {
      scheduler.submit(RULES, started::add, Size.GLANCE, kind, false);
    }
    assertThat(started).map(Place::pool).containsExactly(LONG_QUERY, QUERY);
  }

  @Test
  void longRulesLeaveLongPanelsOneTurnInThree() {
    assertThat(longTurns(4).subList(0, 18)).filteredOn(RULES::equals).hasSize(12);
  }

  @Test
  void aBacklogOfLongRulesLeavesThemOneInSixteen() {
    assertThat(longTurns(8).subList(0, 32)).filteredOn(RULES::equals).hasSize(30);
  }

  /** So many rules and as many panels each ask for one slice after another. */
  private List<ReadClient> longTurns(int scans) {
    List<ReadClient> turns = new ArrayList<>();
    scheduler.submit(RULES, started::add, Size.LONG, Kind.USUAL, false);
    for (int scan = 0; scan < scans; scan++) {
      keepAsking(RULES, turns);
      keepAsking(ReadClient.UNKNOWN, turns);
    }
    started.getFirst().end();
    return turns;
  }

  private void keepAsking(ReadClient client, List<ReadClient> turns) {
    SliceScheduler.Job job =
        place -> {
          turns.add(client);
          if (turns.size() < 40) {
            keepAsking(client, turns);
          }
          place.end();
        };
    scheduler.submit(client, job, Size.LONG, Kind.USUAL, true);
  }

  @Test
  void aShortRuleGoesAheadOfPanelsGlancesButLeavesThemSomeTurns() {
    List<ReadClient> turns = new ArrayList<>();
    for (int place = 0; place < 2; place++) {
      scheduler.submit(RULES, started::add, Size.GLANCE, Kind.USUAL, false);
    }
    for (int slice = 0; slice < 80; slice++) {
      boolean isRule = slice % 2 == 0;
      ReadClient client = isRule ? RULES : ReadClient.UNKNOWN;
      SliceScheduler.Job job =
          place -> {
            turns.add(client);
            place.end();
          };
      scheduler.submit(client, job, isRule ? Size.SHORT : Size.GLANCE, Kind.USUAL, false);
    }
    started.getFirst().end();

    assertThat(turns.subList(0, 32)).filteredOn(RULES::equals).hasSize(30);
  }

  @Test
  void urgentScansTakeOneThreadAndLeaveItOnceTheyAreLong() {
    for (Size size : List.of(Size.GLANCE, Size.SHORT, Size.LONG)) {
      scheduler.submit(RULES, started::add, size, Kind.URGENT, false);
    }
    assertThat(started).map(Place::pool).containsExactly(URGENT_QUERY, LONG_QUERY);

    started.getFirst().end();
    assertThat(started).map(Place::pool).containsExactly(URGENT_QUERY, LONG_QUERY, URGENT_QUERY);
  }
}

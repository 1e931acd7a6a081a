package io.skerry.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.control.admin.AdminReply.NodeView;
import io.skerry.control.admin.AdminReply.RegionView;
import io.skerry.control.admin.AdminReply.TopicView;
import io.skerry.control.admin.Problem;
import io.skerry.controller.admin.Problems;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class ProblemsTest {
  private static final List<String> LOGS = List.of("l1", "l2", "l3");
  private static final TopicView WELL =
      new TopicView(0, "l1", LOGS, LOGS, 0, List.of(), "", false, 0, false);

  private static NodeView node(String id, String state, long bufferBytes, String reason) {
    boolean log = id.startsWith("l");
    return new NodeView(
        id, log ? "log" : "storage", state, "", "", 0, 0, 0, bufferBytes, log ? 0 : 100, reason, 0);
  }

  private static RegionView region(int id, String state, long bufferBytes) {
    return new RegionView(id, "s1", List.of(), 1, 0, state, bufferBytes, 0, "its leaders died");
  }

  /** The nodes given replace those of a cluster that is well. */
  private static List<String> told(
      List<TopicView> topics, List<RegionView> regions, NodeView... nodes) {
    return told(topics, regions, Map.of(), nodes);
  }

  private static List<String> told(
      List<TopicView> topics,
      List<RegionView> regions,
      Map<String, List<Integer>> slowed,
      NodeView... nodes) {
    Stream<NodeView> well =
        Stream.of("l1", "l2", "l3", "l4", "s1", "s2").map(id -> node(id, "up", 0, ""));
    return new Problems(Stream.concat(well, Stream.of(nodes)).toList(), topics, Set.of(), slowed)
        .all(regions).stream().map(Problem::text).toList();
  }

  @Test
  void aClusterThatIsWellHasNone() {
    assertThat(told(List.of(WELL), List.of(region(0, "active", 50), region(1, "moving", 0))))
        .isEmpty();
  }

  @Test
  void aLostQuorumNamesItsTopicsAndComesFirst() {
    List<TopicView> topics =
        List.of(
            new TopicView(
                0,
                "l3",
                List.of("l1", "l3", "l4"),
                List.of("l3", "l4"),
                0,
                List.of(),
                "",
                false,
                0,
                false),
            new TopicView(1, "", LOGS, List.of(), 0, List.of(), "l3: no leader", true, 0, false),
            new TopicView(2, "", LOGS, List.of(), 0, List.of(), "l3: no leader", true, 0, false));
    List<String> told =
        told(
            topics,
            List.of(region(5, "blocked", 99)),
            node("l1", "down", 0, ""),
            node("l2", "down", 0, ""));
    assertThat(told).hasSize(2);
    assertThat(told.get(0))
        .contains(
            "regions in log topics 1, 2 are blocked.", "log nodes l1, l2 are down", "Start l1, l2");
    assertThat(told.get(1)).contains("could stop writes to log topic 0.", "Start l1 again");
  }

  @Test
  void aTopicThatWaitsWithEveryNodeUpQuotesItsReplicas() {
    TopicView held =
        new TopicView(0, "l1", LOGS, LOGS, 0, List.of(), "l1: its log is behind", true, 0, false);
    assertThat(told(List.of(held), List.of()))
        .singleElement()
        .asString()
        .contains("All writes", "no region can move", "l1: its log is behind");
  }

  @Test
  void aFullBufferIsBlamedOnItsHotRegionIfItHasOne() {
    List<String> told =
        told(
            List.of(WELL),
            List.of(region(7, "active", 30)),
            Map.of("s1", List.of(7)),
            node("s1", "up", 95, ""),
            node("s2", "sick", 95, "disk full"));
    assertThat(told).hasSize(3);
    assertThat(told.get(0)).startsWith("Writes to storage node s2 wait");
    assertThat(told.get(1)).contains("store is failing for node s2", "disk full");
    assertThat(told.get(2)).contains("hot region 7", "on s1");
  }

  @Test
  void theRemedyNamesTheOneNodeThatIsDown() {
    assertThat(told(List.of(WELL), List.of(), node("s2", "down", 0, "")))
        .singleElement()
        .asString()
        .contains("Start s2 again.", "/admin/nodes/s2/forget");
  }

  @Test
  void thousandsOfRegionsMakeOneShortProblem() {
    List<RegionView> regions =
        IntStream.range(0, 12_000)
            .mapToObj(id -> region(id, id == 0 ? "held" : "opening", 0))
            .toList();
    List<String> told =
        told(List.of(WELL), regions, node("s1", "down", 0, ""), node("s2", "down", 0, ""));
    assertThat(told).hasSize(3);
    assertThat(told.get(0)).contains("8 and 11991 more wait for a leader", "No storage node is up");
    assertThat(told.get(1)).contains("Reads of region 0 fail", "its leaders died");
    assertThat(told.get(2)).contains("without nodes s1, s2", "Start s1, s2 again.", "/ID/forget");
  }
}

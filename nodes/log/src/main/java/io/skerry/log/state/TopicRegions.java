package io.skerry.log.state;

import io.skerry.base.cluster.ClusterSpec;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Gives each region of a topic a place from 0, for use as an array index.
 *
 * @param control the controller's region if this topic holds it, at the last place; otherwise -1
 */
public record TopicRegions(int first, int ordinary, int control) {
  public static TopicRegions of(ClusterSpec cluster, int topic) {
    if (topic >= cluster.topics()) {
      int first =
          cluster.firstAddedRegion() + (topic - cluster.topics()) * ClusterSpec.REGIONS_PER_TOPIC;
      return new TopicRegions(first, ClusterSpec.REGIONS_PER_TOPIC, -1);
    }
    int first = firstRegion(cluster, topic);
    int control = cluster.controlRegion();
    return new TopicRegions(
        first,
        firstRegion(cluster, topic + 1) - first,
        cluster.topicOf(control) == topic ? control : -1);
  }

  private static int firstRegion(ClusterSpec cluster, int topic) {
    return (int) Math.ceilDiv((long) topic * cluster.regions(), cluster.topics());
  }

  public int count() {
    return control < 0 ? ordinary : ordinary + 1;
  }

  /** The region's place, or -1 if it is not of this topic. */
  public int placeOf(int region) {
    if (region >= first && region - first < ordinary) {
      return region - first;
    }
    return region == control && control >= 0 ? ordinary : -1;
  }

  /** The regions, by place. */
  public List<Integer> ids() {
    return IntStream.range(0, count()).mapToObj(this::regionAt).toList();
  }

  public int regionAt(int place) {
    return place < ordinary ? first + place : control;
  }
}

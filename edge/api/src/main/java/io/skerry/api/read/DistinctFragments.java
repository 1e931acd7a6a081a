package io.skerry.api.read;

import io.skerry.base.bytes.Slice;
import io.skerry.base.codec.Codec;
import io.skerry.promql.model.QueryBudget;
import io.skerry.promql.pipeline.Fragment;
import io.skerry.promql.pipeline.Partial;
import io.skerry.promql.pipeline.Pipeline;
import io.skerry.query.protocol.Chunks;
import io.skerry.series.Matcher;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A plan's fragments, each once. PromQL has no variables, so a bill repeats its selectors. */
final class DistinctFragments {
  /** A pipeline has arrays, so it is compared as it is sent. */
  private record Key(List<Matcher> matchers, Slice pipeline) {}

  private final List<Fragment> distinct = new ArrayList<>();

  /** For each of the plan's, its place among those. */
  private final int[] places;

  DistinctFragments(List<Fragment> all) {
    // A join in a region finds its partner by its place.
    boolean inPlace =
        all.stream().anyMatch(each -> each.pipeline().output() instanceof Pipeline.KeptAsPartner);
    Codec<Pipeline> codec = Codec.of(Pipeline.class);
    Map<Key, Integer> seen = new HashMap<>();
    places = new int[all.size()];
    for (int index = 0; index < places.length; index++) {
      Fragment fragment = all.get(index);
      var key = new Key(fragment.matchers(), Slice.of(codec.encode(fragment.pipeline())));
      Integer earlier = inPlace ? null : seen.putIfAbsent(key, distinct.size());
      places[index] = earlier == null ? distinct.size() : earlier;
      if (earlier == null) {
        distinct.add(fragment);
      }
    }
  }

  List<Fragment> toRead() {
    return distinct;
  }

  /** The outputs of each of the plan's. Those that repeat get copies, as values are overwritten. */
  List<List<Partial>> outputs(Slice entries, QueryBudget memory) {
    memory.reserve(entries.length());
    List<List<Partial>> read =
        Chunks.readPartials(new ArrayList<>(List.of(entries)), distinct.size(), memory);
    List<List<Partial>> outputs = new ArrayList<>();
    int unused = 0;
    for (int place : places) {
      if (place == unused) {
        outputs.add(read.get(unused++));
      } else {
        outputs.add(copyOf(read.get(place), memory));
      }
    }
    return outputs;
  }

  private static List<Partial> copyOf(List<Partial> partials, QueryBudget memory) {
    memory.reserve(partials.stream().mapToLong(Partial::heapBytes).sum());
    List<Partial> copies = new ArrayList<>(partials.size());
    for (Partial each : partials) {
      copies.add(new Partial(each.labels(), each.nanos().clone(), each.values().clone()));
    }
    return copies;
  }
}

package io.skerry.ingest.names;

import io.skerry.base.bytes.ByteWriter;
import io.skerry.ingest.request.Limits;
import io.skerry.ingest.request.RequestLabels;
import io.skerry.rows.Keys;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * How to make a key from the values of tags that were sent in some order.
 *
 * @param requestNames the {@link RequestLabels#names} for which the plan holds
 * @param names the sorted names as a key holds them, end to end, with slack
 * @param nameEnds where each ends in {@code names}
 * @param tags for each, its place in the line, or {@link #FIRST_REQUEST_LABEL} plus its place among
 *     the request's labels
 * @param contested pairs of places: a tag, and the request's label of the same name. The plan has
 *     such a tag under its exported name, to be left out if the two values are equal
 * @param beforePartition how many of the names sort before every partition label
 * @param flaw why no line with these tags can be stored
 */
public record KeyPlan(
    String requestNames,
    byte[] names,
    int[] nameEnds,
    int[] tags,
    int[] contested,
    int beforePartition,
    @Nullable String flaw) {
  public static final int FIRST_REQUEST_LABEL = Limits.LABELS;

  public static KeyPlan of(List<String> tagNames, RequestLabels given, String firstPartitionLabel) {
    NavigableMap<String, Integer> places = new TreeMap<>(Keys.NAME_ORDER);
    String flaw = null;
    for (int place = 0; place < tagNames.size(); place++) {
      if (places.put(tagNames.get(place), place) != null) {
        flaw = "the tag " + tagNames.get(place) + " is given twice";
      }
    }
    if (places.containsKey("__name__")) {
      flaw = "the tag name __name__ is reserved";
    }
    int[] contested = addRequestLabels(places, given);
    ByteWriter names = new ByteWriter();
    int[] nameEnds = new int[places.size()];
    int[] tags = new int[places.size()];
    int index = 0;
    for (Map.Entry<String, Integer> tag : places.entrySet()) {
      names.writeString(tag.getKey());
      nameEnds[index] = names.size();
      tags[index++] = tag.getValue();
    }
    byte[] padded = names.reserve(2 * Long.BYTES);
    int before = places.headMap(firstPartitionLabel).size();
    return new KeyPlan(given.names(), padded, nameEnds, tags, contested, before, flaw);
  }

  public int heapBytes() {
    return 120 + names.length + Integer.BYTES * (2 * tags.length + contested.length);
  }

  /** Returns the contested pairs. */
  private static int[] addRequestLabels(Map<String, Integer> places, RequestLabels given) {
    int[] contested = new int[2 * given.byName().size()];
    int count = 0;
    int place = FIRST_REQUEST_LABEL;
    for (String name : given.byName().keySet()) {
      Integer own = places.put(name, place);
      if (own != null) {
        places.put(given.exportedName(name, places::containsKey), own);
        contested[count++] = own;
        contested[count++] = place;
      }
      place++;
    }
    return Arrays.copyOf(contested, count);
  }
}

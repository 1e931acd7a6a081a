package io.skerry.ingest;

import io.skerry.base.bytes.ByteWriter;
import io.skerry.rows.Keys;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * How to make a key from the values of tags that were sent in some order.
 *
 * @param names the sorted names as a key holds them, end to end, with slack
 * @param nameEnds where each ends in {@code names}
 * @param tags for each, its place in the line; the place after the last stands for the request's
 *     database
 * @param databaseTag the place of a tag that must equal the request's database, or -1
 * @param flaw why no line with these tags can be stored
 */
record KeyPlan(
    boolean withDatabase,
    byte[] names,
    int[] nameEnds,
    int[] tags,
    int databaseTag,
    @Nullable String flaw) {

  static KeyPlan of(List<String> tagNames, boolean withDatabase) {
    Map<String, Integer> places = new TreeMap<>(Keys.NAME_ORDER);
    String flaw = null;
    for (int place = 0; place < tagNames.size(); place++) {
      if (places.put(tagNames.get(place), place) != null) {
        flaw = "the tag " + tagNames.get(place) + " is given twice";
      }
    }
    if (places.containsKey("__name__")) {
      flaw = "the tag name __name__ is reserved";
    }
    Integer databaseTag =
        withDatabase ? places.putIfAbsent(Input.DATABASE_LABEL, tagNames.size()) : null;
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
    return new KeyPlan(
        withDatabase, padded, nameEnds, tags, databaseTag == null ? -1 : databaseTag, flaw);
  }

  int heapBytes() {
    return 100 + names.length + 2 * Integer.BYTES * tags.length;
  }
}

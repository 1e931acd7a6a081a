package io.skerry.query.fanout;

import io.skerry.series.RequiredLabels;

/**
 * Bloom filters of the labels of 64 regions. Each region has one bit of every word, so one look-up
 * tests them all.
 */
final class RegionFilters {
  static final int REGIONS = Long.SIZE;

  private static final int PROBES = 4;
  private static final long MIX = 0x9e3779b97f4a7c15L;

  private final long[] words;

  RegionFilters(int bitsPerRegion) {
    words = new long[bitsPerRegion];
  }

  void add(int place, int[] hashes) {
    for (int hash : hashes) {
      for (int probe = 0; probe < PROBES; probe++) {
        words[wordOf(hash, probe)] |= 1L << place;
      }
    }
  }

  void clear(int place) {
    for (int word = 0; word < words.length; word++) {
      words[word] &= ~(1L << place);
    }
  }

  /** A bit for each region that may have the labels. */
  long mayHave(RequiredLabels labels) {
    return labels.whereMayBe(hash -> mayHave((int) hash));
  }

  private long mayHave(int hash) {
    long places = -1;
    for (int probe = 0; probe < PROBES && places != 0; probe++) {
      places &= words[wordOf(hash, probe)];
    }
    return places;
  }

  private int wordOf(int hash, int probe) {
    int step = (int) ((hash * MIX) >>> Integer.SIZE);
    return (int) ((Integer.toUnsignedLong(hash + probe * step) * words.length) >>> Integer.SIZE);
  }
}

package io.skerry.gateway.replicas;

import io.skerry.rows.Partitioner;
import java.util.Arrays;

/** The rows of one request that one replica sent of one target. They are judged together. */
final class Scrape {
  final long target;
  final long replica;
  long oldestNanos = Long.MAX_VALUE;
  long newestNanos = Long.MIN_VALUE;

  private final byte[] bodies;

  /** Where each label starts and ends, in the first row, that all rows have had so far. */
  private final int[] shared;

  private int sharedEnd;

  /** The labels are given as pairs of offsets, and are those that name no target or replica. */
  Scrape(long target, long replica, byte[] bodies, int[] labels, int labelsEnd) {
    this.target = target;
    this.replica = replica;
    this.bodies = bodies;
    shared = Arrays.copyOf(labels, labelsEnd);
    sharedEnd = labelsEnd;
  }

  void add(long nanos, int[] labels, int labelsEnd) {
    oldestNanos = Math.min(oldestNanos, nanos);
    newestNanos = Math.max(newestNanos, nanos);
    int kept = 0;
    for (int own = 0, next = 0; own < sharedEnd; own += 2) {
      for (int other = next; other < labelsEnd; other += 2) {
        if (Arrays.equals(
            bodies, shared[own], shared[own + 1], bodies, labels[other], labels[other + 1])) {
          shared[kept++] = shared[own];
          shared[kept++] = shared[own + 1];
          next = other + 2;
          break;
        }
      }
    }
    sharedEnd = kept;
  }

  /** The sorted hashes of the labels that all its rows have. */
  long[] sharedLabels() {
    long[] hashes = new long[sharedEnd / 2];
    for (int label = 0; label < sharedEnd; label += 2) {
      hashes[label / 2] =
          Partitioner.hash(bodies, shared[label], shared[label + 1] - shared[label]);
    }
    Arrays.sort(hashes);
    return hashes;
  }
}

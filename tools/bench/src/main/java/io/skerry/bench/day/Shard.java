package io.skerry.bench.day;

import java.util.List;
import java.util.stream.IntStream;

/**
 * One of the generators that run a day together. Each has an equal part of every kind of traffic,
 * and sites of its own.
 *
 * @param startSecond the Unix time at which all start, or 0 for a lone one to start when it can
 */
public record Shard(int number, int count, long startSecond) {
  public Shard {
    if (number < 0 || number >= count) {
      throw new IllegalArgumentException("--shard is from 0 to one less than --shards");
    }
    if (count > 1 && startSecond == 0) {
      throw new IllegalArgumentException("give every shard the same --start");
    }
  }

  /** Each generator's value of the {@code grid} label. A lone one's tells when it was asked. */
  List<String> grids() {
    long second = startSecond > 0 ? startSecond : System.currentTimeMillis() / 1000;
    String run = Long.toString(second, Character.MAX_RADIX);
    return count == 1
        ? List.of(run)
        : IntStream.range(0, count).mapToObj(other -> run + "-" + other).toList();
  }
}

package io.skerry.testkit;

import java.lang.management.ManagementFactory;
import java.lang.management.MemoryType;

/** Measures the heap that is really in use. */
public final class Heap {
  private Heap() {}

  /** As a collection leaves it, without the allocation buffers that threads have taken since. */
  public static long inUse() {
    System.gc();
    return ManagementFactory.getMemoryPoolMXBeans().stream()
        .filter(pool -> pool.getType() == MemoryType.HEAP)
        .mapToLong(pool -> pool.getCollectionUsage().getUsed())
        .sum();
  }
}

/** A simulated power grid, in which every point is a pure function of the workload. */
@NullMarked
package io.skerry.bench.grid;

import org.jspecify.annotations.NullMarked;

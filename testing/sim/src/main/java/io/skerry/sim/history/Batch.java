package io.skerry.sim.history;

import java.util.List;

/**
 * One write's points for one region.
 *
 * @param witness a point that no other write touches, so it shows whether the batch is present
 * @param shared points that other writes overwrite
 */
public record Batch(Write write, int region, Cell witness, List<Cell> shared) {}

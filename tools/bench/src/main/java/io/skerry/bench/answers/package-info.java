/** Queries of the grid, and the check of their answers while writes are under way. */
@NullMarked
package io.skerry.bench.answers;

import org.jspecify.annotations.NullMarked;

/** Compares what a store holds with what it acknowledged. */
@NullMarked
package io.skerry.bench.check;

import org.jspecify.annotations.NullMarked;

/** PromQL's functions of one value, of a window of points, and of a group of series. */
@NullMarked
package io.skerry.promql.function;

import org.jspecify.annotations.NullMarked;

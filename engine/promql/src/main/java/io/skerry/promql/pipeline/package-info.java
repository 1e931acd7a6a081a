/**
 * The work that needs only one series at a time, and so can run wherever the series is stored.
 * Gateways run the same code on whatever could not be pushed down.
 */
@NullMarked
package io.skerry.promql.pipeline;

import org.jspecify.annotations.NullMarked;

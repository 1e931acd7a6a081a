/**
 * The PromQL engine. {@link io.skerry.promql.Query} plans a query as fragments, which run beside
 * the data, and a remainder that combines their results.
 */
@NullMarked
package io.skerry.promql;

import org.jspecify.annotations.NullMarked;

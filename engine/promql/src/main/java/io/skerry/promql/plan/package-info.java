/** Turns an expression into fragments to push down and the steps that combine their results. */
@NullMarked
package io.skerry.promql.plan;

import org.jspecify.annotations.NullMarked;

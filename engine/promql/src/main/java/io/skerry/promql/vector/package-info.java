/** The operations that need several series at once, which the gateway runs. */
@NullMarked
package io.skerry.promql.vector;

import org.jspecify.annotations.NullMarked;

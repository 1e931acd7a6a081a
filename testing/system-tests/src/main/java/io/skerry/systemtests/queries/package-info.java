/** The query benchmark: Skerry beside VictoriaMetrics on one day of the same data. */
@NullMarked
package io.skerry.systemtests.queries;

import org.jspecify.annotations.NullMarked;

/** Which points a cluster no longer holds: those past retention, and those that were deleted. */
@NullMarked
package io.skerry.series.retention;

import org.jspecify.annotations.NullMarked;

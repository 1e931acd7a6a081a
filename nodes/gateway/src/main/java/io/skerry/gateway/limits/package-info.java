/** Counts what each token writes, and holds it to its limits before a write reaches admission. */
@NullMarked
package io.skerry.gateway.limits;

import org.jspecify.annotations.NullMarked;

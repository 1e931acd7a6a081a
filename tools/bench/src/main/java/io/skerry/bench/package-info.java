/** The load generator and checker. It knows a store only by its public protocols. */
@NullMarked
package io.skerry.bench;

import org.jspecify.annotations.NullMarked;

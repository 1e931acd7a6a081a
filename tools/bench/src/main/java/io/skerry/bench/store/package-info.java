/** The store under test, seen from outside: its endpoints and its processes. */
@NullMarked
package io.skerry.bench.store;

import org.jspecify.annotations.NullMarked;

/** Runs a cluster of real processes, knowing it only by its commands and endpoints. */
@NullMarked
package io.skerry.systemtests.harness;

import org.jspecify.annotations.NullMarked;

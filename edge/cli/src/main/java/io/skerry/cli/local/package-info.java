/** Formatting a cluster, and running one on this machine. */
@NullMarked
package io.skerry.cli.local;

import org.jspecify.annotations.NullMarked;

/** Records what clients send and get back, and holds that record against each promise. */
@NullMarked
package io.skerry.systemtests.history;

import org.jspecify.annotations.NullMarked;

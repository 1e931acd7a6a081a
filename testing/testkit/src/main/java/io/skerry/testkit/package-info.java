/** A simulated environment, in which one seed decides every delay and fault. */
@NullMarked
package io.skerry.testkit;

import org.jspecify.annotations.NullMarked;

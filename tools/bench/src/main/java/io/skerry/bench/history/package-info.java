/** Years of meter readings: loads them, times long reads of them, and checks every value. */
@NullMarked
package io.skerry.bench.history;

import org.jspecify.annotations.NullMarked;

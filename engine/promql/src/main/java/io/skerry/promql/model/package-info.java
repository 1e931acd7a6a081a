/** The values, times, errors and limits that every part of the engine shares. */
@NullMarked
package io.skerry.promql.model;

import org.jspecify.annotations.NullMarked;

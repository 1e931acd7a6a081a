/** PromQL's grammar: text in, expression tree out. */
@NullMarked
package io.skerry.promql.syntax;

import org.jspecify.annotations.NullMarked;

/** Commands that operate a running cluster through a gateway. */
@NullMarked
package io.skerry.cli.admin;

import org.jspecify.annotations.NullMarked;

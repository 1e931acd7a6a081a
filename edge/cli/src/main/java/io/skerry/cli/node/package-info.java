/** The four roles: each wires its deciding code to the real environment. */
@NullMarked
package io.skerry.cli.node;

import org.jspecify.annotations.NullMarked;

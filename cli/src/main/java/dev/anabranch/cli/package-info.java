/** The {@code anabranch} command: argument parsing and output. The logic is in other modules. */
@NullMarked
package dev.anabranch.cli;

import org.jspecify.annotations.NullMarked;

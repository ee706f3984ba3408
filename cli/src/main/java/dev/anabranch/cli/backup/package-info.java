/** The {@code backup} command. */
@NullMarked
package dev.anabranch.cli.backup;

import org.jspecify.annotations.NullMarked;

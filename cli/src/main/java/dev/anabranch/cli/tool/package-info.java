/** The commands that run the tools: local clusters, the demo, load and checks. */
@NullMarked
package dev.anabranch.cli.tool;

import org.jspecify.annotations.NullMarked;

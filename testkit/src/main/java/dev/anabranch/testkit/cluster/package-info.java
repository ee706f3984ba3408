/** Local clusters: a process per node and one for the link emulator, described by a directory. */
@NullMarked
package dev.anabranch.testkit.cluster;

import org.jspecify.annotations.NullMarked;

/** One workflow in memory, and the lookup of its inputs. */
@NullMarked
package dev.anabranch.server.partition.entry;

import org.jspecify.annotations.NullMarked;

/** Times lists, counts and batch operations on a large population of workflows. */
@NullMarked
package dev.anabranch.testkit.bench.queries;

import org.jspecify.annotations.NullMarked;

/** What the partitions of one node share: options, budgets and meters. */
@NullMarked
package dev.anabranch.server.partition.context;

import org.jspecify.annotations.NullMarked;

/** The page files of replicas, which hold large state that is updated in place. */
@NullMarked
package dev.anabranch.cluster.pages;

import org.jspecify.annotations.NullMarked;

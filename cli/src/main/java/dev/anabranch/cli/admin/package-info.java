/** The commands that call the admin service of a site. */
@NullMarked
package dev.anabranch.cli.admin;

import org.jspecify.annotations.NullMarked;

/** Object storage behind a URL: an S3 bucket, or a directory that all nodes share. */
@NullMarked
package dev.anabranch.server.objectstore;

import org.jspecify.annotations.NullMarked;

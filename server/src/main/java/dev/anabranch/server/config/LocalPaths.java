package dev.anabranch.server.config;

import com.google.common.collect.ImmutableMap;
import java.nio.file.Path;
import java.util.regex.Pattern;

/**
 * Parses the paths of all options and settings. It refuses the notations that another program would
 * interpret, because the file system would accept them as names.
 */
public final class LocalPaths {
  private static final ImmutableMap<Pattern, String> PROBLEMS_BY_PATTERN =
      ImmutableMap.of(
          Pattern.compile("^\\s*$"),
          "the path is empty; write . for the current directory",
          Pattern.compile("^[\\s'\"]|[\\s'\"]$|\\p{Cntrl}"),
          "the path has surrounding quotes or spaces, or a control character; remove them",
          Pattern.compile("\\$[\\p{Alpha}_{(]|%\\p{Alpha}|\\{\\{|`"),
          "variables are not expanded; write the full path",
          Pattern.compile("^~"),
          "~ is not expanded; write the full path of the home directory",
          Pattern.compile("\\\\"),
          "a backslash does not separate directories; use /",
          // A colon between digits belongs to a time, as in backup-12:30.
          Pattern.compile("^[^/]*((?<!\\d):|:(?!\\d))"),
          "expected a local path, not a URL or a remote location; mount the storage or copy the"
              + " files, or start a local name that has a colon with ./");

  private LocalPaths() {}

  /** Throws {@link IllegalArgumentException} unless {@code text} is a plain local path. */
  public static Path parsePath(String text) {
    PROBLEMS_BY_PATTERN.forEach(
        (pattern, problem) -> {
          if (pattern.matcher(text).find()) {
            throw new IllegalArgumentException(problem);
          }
        });
    return Path.of(text);
  }
}

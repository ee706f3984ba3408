package dev.anabranch.server.api.visibility;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import java.text.Normalizer;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;

/**
 * Normalizes {@code Text} values. A phrase is a sequence of lower-case words with a space before
 * and after each, so a text has a phrase exactly if its own phrase contains that string.
 */
final class Phrases {
  private static final Pattern LATIN_DIACRITICS = Pattern.compile("(?<=\\p{IsLatin})\\p{M}+");
  private static final Splitter WORD_SPLITTER =
      Splitter.onPattern("[^\\p{L}\\p{M}\\p{N}]+").omitEmptyStrings();

  private Phrases() {}

  /** Returns the words of {@code text} as one phrase, or the empty string if it has none. */
  static String createPhrase(String text) {
    String decomposed = Normalizer.normalize(text.toLowerCase(Locale.ROOT), Normalizer.Form.NFD);
    List<String> words =
        WORD_SPLITTER.splitToList(LATIN_DIACRITICS.matcher(decomposed).replaceAll(""));
    return words.isEmpty() ? "" : " " + String.join(" ", words) + " ";
  }

  /** Returns the alternatives of a query's {@code literal}, which whitespace separates. */
  static List<String> splitPhrases(String literal) {
    return Splitter.on(CharMatcher.whitespace())
        .splitToStream(literal)
        .map(Phrases::createPhrase)
        .filter(phrase -> !phrase.isEmpty())
        .distinct()
        .toList();
  }
}

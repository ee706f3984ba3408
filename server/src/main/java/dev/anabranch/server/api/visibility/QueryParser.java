package dev.anabranch.server.api.visibility;

import dev.anabranch.engine.state.Errors;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.namespace.NamespaceRecord;
import dev.anabranch.protocol.visibility.Filter;
import dev.anabranch.protocol.visibility.SortOrder;
import dev.anabranch.server.namespace.attribute.RunField;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import net.sf.jsqlparser.expression.Expression;
import net.sf.jsqlparser.parser.CCJSqlParser;
import net.sf.jsqlparser.parser.CCJSqlParserConstants;
import net.sf.jsqlparser.parser.ParseException;
import net.sf.jsqlparser.parser.StringProvider;
import net.sf.jsqlparser.parser.TokenMgrException;

/**
 * Parses Temporal's query language: a SQL condition, then an optional {@code ORDER BY} or {@code
 * GROUP BY}.
 *
 * <p>The dialect differs from SQL in its tokens, so they are rewritten first: strings in either
 * quote become parameters, names are quoted so that none is a reserved word, and {@code
 * STARTS_WITH} becomes {@code LIKE}.
 */
final class QueryParser {
  private static final int MAX_QUERY_LENGTH = 64 * 1024;
  private static final int MAX_NESTING_DEPTH = 10;
  private static final int MAX_NAME_COUNT = 500;
  private static final Pattern TOKEN =
      Pattern.compile(
          "(?<string>'(?:[^'\\\\]++|\\\\.|'')*+'|\"(?:[^\"\\\\]++|\\\\.|\"\")*+\")"
              + "|(?<clause>\\b(?:ORDER|GROUP)\\s+BY\\b)"
              + "|(?<keyword>\\b(?:AND|OR|NOT|IN|BETWEEN|IS|NULL|TRUE|FALSE|ASC|DESC)\\b(?![.-]))"
              + "|(?<and>&&)|(?<or>\\|\\|)|(?<terminator>;\\s*+\\z)"
              + "|(?<prefix>\\bSTARTS_WITH\\b)"
              + "|`(?<quoted>[^`]++)`|(?<name>\\b[A-Z_][\\w.-]*+)"
              + "|(?<illegal>[^\\w\\s=<>!(),.+-])",
          Pattern.CASE_INSENSITIVE | Pattern.DOTALL);
  private static final Pattern SINGLE_QUOTED_ESCAPE = Pattern.compile("[\\\\'](.)", Pattern.DOTALL);
  private static final Pattern DOUBLE_QUOTED_ESCAPE =
      Pattern.compile("[\\\\\"](.)", Pattern.DOTALL);
  private static final Pattern CLAUSES =
      Pattern.compile(
          "(?<condition>.*?)(?:#(?<clause>[OG])\\s*(?<items>.*))?",
          Pattern.CASE_INSENSITIVE | Pattern.DOTALL);
  private static final Pattern ORDER_ITEM =
      Pattern.compile("`(StartTime|CloseTime)`(?i:\\s*(?:ASC|(DESC)))?\\s*");

  private final List<String> strings = new ArrayList<>();
  private final List<String> names = new ArrayList<>();

  private QueryParser() {}

  /** Returns the query, or throws {@code INVALID_ARGUMENT}. It can take tens of milliseconds. */
  static VisibilityQuery parseQuery(NamespaceRecord namespace, String text) {
    if (text.length() > MAX_QUERY_LENGTH) {
      throw createQueryError("it exceeds " + MAX_QUERY_LENGTH + " characters");
    }
    QueryParser parser = new QueryParser();
    Matcher clauses = CLAUSES.matcher(TOKEN.matcher(text).replaceAll(parser::rewriteToken));
    if (!clauses.matches() || parser.names.size() > MAX_NAME_COUNT) {
      throw createQueryError("it has more than " + MAX_NAME_COUNT + " conditions");
    }
    FilterTranslator translator = new FilterTranslator(namespace, parser.strings);
    String condition = clauses.group("condition");
    Filter filter =
        condition.isBlank()
            ? Filter.getDefaultInstance()
            : translateCondition(translator, condition);
    boolean hasGrouping = "G".equalsIgnoreCase(clauses.group("clause"));
    if (hasGrouping && !clauses.group("items").strip().equals("`ExecutionStatus`")) {
      throw createQueryError("GROUP BY supports only ExecutionStatus");
    }
    SortOrder order =
        "O".equalsIgnoreCase(clauses.group("clause"))
            ? parseOrder(clauses.group("items"))
            : SortOrder.getDefaultInstance();
    return new VisibilityQuery(
        namespace.getId(), translator.getDivision(), filter, order, hasGrouping);
  }

  static ApiException createQueryError(String problem) {
    return Errors.createInvalidArgument("invalid query: %s", problem);
  }

  private String rewriteToken(MatchResult token) {
    if (token.group("string") != null) {
      strings.add(unquoteString(token.group()));
      return " ?" + strings.size() + " ";
    }
    if (token.group("illegal") != null) {
      throw createQueryError("unexpected character " + token.group() + " at " + token.start());
    }
    if (token.group("clause") != null) {
      return "#" + token.group().charAt(0);
    }
    if (token.group("keyword") != null) {
      return token.group();
    }
    if (token.group("and") != null) {
      return " AND ";
    }
    if (token.group("or") != null) {
      return " OR ";
    }
    if (token.group("terminator") != null) {
      return "";
    }
    if (token.group("prefix") != null) {
      return "LIKE";
    }
    names.add(token.group("name") != null ? token.group("name") : token.group("quoted"));
    return Matcher.quoteReplacement("`" + names.getLast() + "`");
  }

  private static String unquoteString(String literal) {
    String content = literal.substring(1, literal.length() - 1);
    Pattern escape = literal.startsWith("'") ? SINGLE_QUOTED_ESCAPE : DOUBLE_QUOTED_ESCAPE;
    return escape
        .matcher(content)
        .replaceAll(
            match ->
                switch (match.group(1)) {
                  case "n" -> "\n";
                  case "r" -> "\r";
                  case "t" -> "\t";
                  default -> "$1";
                });
  }

  /** The SQL parser and its syntax tree recurse once per operator, of any kind. */
  private static Filter translateCondition(FilterTranslator translator, String condition) {
    try {
      return translator.translateCondition(parseCondition(condition));
    } catch (StackOverflowError _) {
      throw createQueryError(
          "it chains too many operators; the limit is " + MAX_NAME_COUNT + " conditions");
    }
  }

  private static Expression parseCondition(String condition) {
    requireShallowNesting(condition);
    // Without complex parsing, the parser's backtracking stays linear in practice.
    CCJSqlParser parser =
        new CCJSqlParser(new StringProvider(condition)).withAllowComplexParsing(false);
    try {
      Expression expression = parser.Expression();
      if (parser.getToken(1).kind != CCJSqlParserConstants.EOF) {
        throw createQueryError("unexpected " + parser.getToken(1).image);
      }
      return expression;
    } catch (ParseException | TokenMgrException failure) {
      throw createQueryError("the condition is malformed near " + parser.token.image);
    }
  }

  private static void requireShallowNesting(String condition) {
    int depth = 0;
    for (int index = 0; index < condition.length(); index++) {
      char character = condition.charAt(index);
      if (character == '(' && ++depth > MAX_NESTING_DEPTH) {
        throw createQueryError("it nests more than " + MAX_NESTING_DEPTH + " parentheses");
      } else if (character == ')') {
        depth--;
      }
    }
  }

  private static SortOrder parseOrder(String items) {
    Matcher item = ORDER_ITEM.matcher(items);
    if (!item.matches()) {
      throw createQueryError("ORDER BY supports one of StartTime and CloseTime, ASC or DESC");
    }
    return SortOrder.newBuilder()
        .setByCloseTime(item.group(1).equals(RunField.CLOSE_TIME.getAttributeName()))
        .setAscending(item.group(2) == null)
        .build();
  }
}

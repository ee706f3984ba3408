package dev.anabranch.server.api.visibility;

import static dev.anabranch.server.api.visibility.QueryParser.createQueryError;

import com.google.protobuf.ByteString;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.namespace.NamespaceRecord;
import dev.anabranch.protocol.visibility.Filter;
import dev.anabranch.protocol.visibility.TextMatch;
import dev.anabranch.server.namespace.attribute.SearchAttributeTypes;
import dev.anabranch.server.namespace.attribute.Terms;
import io.temporal.api.enums.v1.IndexedValueType;
import java.util.ArrayList;
import java.util.List;
import net.sf.jsqlparser.expression.BinaryExpression;
import net.sf.jsqlparser.expression.BooleanValue;
import net.sf.jsqlparser.expression.DoubleValue;
import net.sf.jsqlparser.expression.Expression;
import net.sf.jsqlparser.expression.JdbcParameter;
import net.sf.jsqlparser.expression.LongValue;
import net.sf.jsqlparser.expression.NotExpression;
import net.sf.jsqlparser.expression.SignedExpression;
import net.sf.jsqlparser.expression.operators.conditional.AndExpression;
import net.sf.jsqlparser.expression.operators.conditional.OrExpression;
import net.sf.jsqlparser.expression.operators.relational.Between;
import net.sf.jsqlparser.expression.operators.relational.ComparisonOperator;
import net.sf.jsqlparser.expression.operators.relational.InExpression;
import net.sf.jsqlparser.expression.operators.relational.IsNullExpression;
import net.sf.jsqlparser.expression.operators.relational.LikeExpression;
import net.sf.jsqlparser.expression.operators.relational.ParenthesedExpressionList;
import net.sf.jsqlparser.schema.Column;

/** Translates the syntax tree of a query's condition into a filter on terms. */
final class FilterTranslator {
  private final NamespaceRecord namespace;
  private final List<String> strings;
  private String division = "";
  private int divisionConditionCount;

  /** {@code strings} holds the value of each numbered parameter. */
  FilterTranslator(NamespaceRecord namespace, List<String> strings) {
    this.namespace = namespace;
    this.strings = strings;
  }

  /** Returns the division that the translated condition compares with, or the empty string. */
  String getDivision() {
    return division;
  }

  Filter translateCondition(Expression expression) {
    return translateCondition(expression, /* isNegated= */ false);
  }

  /**
   * Moves each NOT down to the comparisons, by De Morgan's laws. That gives SQL's three-valued
   * logic; see {@link #applyNegation}.
   */
  private Filter translateCondition(Expression expression, boolean isNegated) {
    return switch (expression) {
      case AndExpression _, OrExpression _ -> {
        boolean isConjunction = (expression instanceof AndExpression) != isNegated;
        List<Filter> operands =
            translateOperands((BinaryExpression) expression, isNegated, isConjunction);
        yield isConjunction
            ? Filters.matchAllOf(Filters.intersectRanges(operands))
            : Filters.matchAnyOf(operands);
      }
      case NotExpression not -> translateCondition(not.getExpression(), !isNegated);
      case ParenthesedExpressionList<?> group when group.size() == 1 ->
          translateCondition(group.getFirst(), isNegated);
      case ComparisonOperator comparison -> translateComparison(comparison, isNegated);
      case InExpression in -> translateMembership(in, isNegated);
      case Between between -> translateBetween(between, isNegated);
      case LikeExpression startsWith -> translateStartsWith(startsWith, isNegated);
      case IsNullExpression isNull -> {
        boolean requiresValue = isNull.isNot() != isNegated;
        Expression column = isNull.getLeftExpression();
        String name = (requiresValue ? getAttribute(column) : resolveAttribute(column)).name();
        if (name.equals(SearchAttributeTypes.DIVISION)) {
          selectDivision("");
        }
        Filter presence = Filters.matchPresence(name);
        yield requiresValue ? presence : Filters.negateFilter(presence);
      }
      default -> throw createQueryError(expression + " is not a supported condition");
    };
  }

  /** Flattens a chain of one operator, whose depth would exceed protobuf's recursion limit. */
  private List<Filter> translateOperands(
      BinaryExpression chain, boolean isNegated, boolean isConjunction) {
    List<Filter> operands = new ArrayList<>();
    int divisionOperandCount = 0;
    for (Expression operand : List.of(chain.getLeftExpression(), chain.getRightExpression())) {
      int earlierConditionCount = divisionConditionCount;
      if (chain.getClass().isInstance(operand)) {
        operands.addAll(translateOperands((BinaryExpression) operand, isNegated, isConjunction));
      } else {
        operands.add(translateCondition(operand, isNegated));
      }
      divisionOperandCount += divisionConditionCount > earlierConditionCount ? 1 : 0;
    }
    // The other side of such an OR would match runs of every division.
    if (!isConjunction && divisionOperandCount == 1) {
      throw createDivisionError();
    }
    return operands;
  }

  private Filter translateComparison(ComparisonOperator comparison, boolean isNegated) {
    QueryAttribute attribute = resolveAttribute(comparison.getLeftExpression());
    String literal = getLiteral(comparison.getRightExpression());
    String operator = comparison.getStringExpression();
    if (attribute.name().equals(SearchAttributeTypes.DIVISION)) {
      if (!operator.equals("=") || isNegated) {
        throw createDivisionError();
      }
      selectDivision(literal);
    }
    if (operator.equals("=") || operator.equals("!=") || operator.equals("<>")) {
      return applyNegation(
          attribute, matchValue(attribute, literal), operator.equals("=") == isNegated);
    }
    ByteString term = attribute.encodeOrderedTerm(literal);
    ByteString typeStart = Terms.getTypePrefix(term);
    ByteString typeEnd = Terms.getPrefixEnd(typeStart);
    Filter range =
        switch (operator) {
          case "<" -> attribute.matchRange(typeStart, term);
          case "<=" -> attribute.matchRange(typeStart, Terms.getPrefixEnd(term));
          case ">" -> attribute.matchRange(Terms.getPrefixEnd(term), typeEnd);
          case ">=" -> attribute.matchRange(term, typeEnd);
          default -> throw createQueryError("the operator " + operator + " is not supported");
        };
    return applyNegation(attribute, range, isNegated);
  }

  private Filter translateMembership(InExpression in, boolean isNegated) {
    QueryAttribute attribute = getAttribute(in.getLeftExpression());
    if (!(in.getRightExpression() instanceof ParenthesedExpressionList<?> values)) {
      throw createQueryError("IN needs a list of values in parentheses");
    }
    List<Filter> alternatives =
        values.stream().map(value -> matchValue(attribute, getLiteral(value))).toList();
    return applyNegation(attribute, Filters.matchAnyOf(alternatives), in.isNot() != isNegated);
  }

  private Filter translateBetween(Between between, boolean isNegated) {
    QueryAttribute attribute = getAttribute(between.getLeftExpression());
    ByteString first = attribute.encodeOrderedTerm(getLiteral(between.getBetweenExpressionStart()));
    ByteString last = attribute.encodeOrderedTerm(getLiteral(between.getBetweenExpressionEnd()));
    Filter range = attribute.matchRange(first, Terms.getPrefixEnd(last));
    return applyNegation(attribute, range, between.isNot() != isNegated);
  }

  private Filter translateStartsWith(LikeExpression startsWith, boolean isNegated) {
    QueryAttribute attribute = getAttribute(startsWith.getLeftExpression());
    if (attribute.type() != IndexedValueType.INDEXED_VALUE_TYPE_KEYWORD) {
      throw createQueryError("STARTS_WITH needs a Keyword attribute, not " + attribute.name());
    }
    ByteString prefix = Terms.encodeStringPrefix(getLiteral(startsWith.getRightExpression()));
    return applyNegation(
        attribute, Filters.matchPrefix(attribute.name(), prefix), startsWith.isNot() != isNegated);
  }

  private static Filter matchValue(QueryAttribute attribute, String literal) {
    if (attribute.type() != IndexedValueType.INDEXED_VALUE_TYPE_TEXT) {
      return Filters.matchPrefix(attribute.name(), attribute.encodeTerm(literal));
    }
    if (literal.isBlank()) {
      throw createQueryError("the value for the Text attribute " + attribute.name() + " is blank");
    }
    return Filter.newBuilder()
        .setText(
            TextMatch.newBuilder()
                .setAttribute(attribute.name())
                .addAllPhrases(Phrases.splitPhrases(literal)))
        .build();
  }

  /**
   * As in SQL, a negated comparison does not match a run that lacks the attribute. A missing list
   * or text is empty instead, so it contains no value.
   */
  private static Filter applyNegation(QueryAttribute attribute, Filter filter, boolean isNegated) {
    if (!isNegated) {
      return filter;
    }
    Filter negation = Filters.negateFilter(filter);
    return attribute.isCollection()
        ? negation
        : Filters.matchAllOf(List.of(Filters.matchPresence(attribute.name()), negation));
  }

  private void selectDivision(String newDivision) {
    if (divisionConditionCount++ > 0 && !division.equals(newDivision)) {
      throw createDivisionError();
    }
    division = newDivision;
  }

  /** Refuses the division, because a query reads the index of only one. */
  private QueryAttribute getAttribute(Expression expression) {
    QueryAttribute attribute = resolveAttribute(expression);
    if (attribute.name().equals(SearchAttributeTypes.DIVISION)) {
      throw createDivisionError();
    }
    return attribute;
  }

  private static ApiException createDivisionError() {
    return createQueryError(
        SearchAttributeTypes.DIVISION
            + " supports only IS NULL, and = with one value, for the whole query");
  }

  private QueryAttribute resolveAttribute(Expression expression) {
    if (!(expression instanceof Column column)) {
      throw createQueryError("a comparison must start with the name of a search attribute");
    }
    String name = column.getFullyQualifiedName().replace("`", "");
    IndexedValueType type = SearchAttributeTypes.findType(namespace, name);
    if (type == null && SearchAttributeTypes.HIDDEN_RUN_KEYWORDS.contains(name)) {
      return new QueryAttribute(name, IndexedValueType.INDEXED_VALUE_TYPE_KEYWORD);
    }
    if (type == null) {
      throw createQueryError("column name '" + name + "' is not a valid search attribute");
    }
    return new QueryAttribute(name, type);
  }

  private String getLiteral(Expression expression) {
    return switch (expression) {
      case JdbcParameter parameter when parameter.getIndex() <= strings.size() ->
          strings.get(parameter.getIndex() - 1);
      case LongValue _, DoubleValue _, BooleanValue _, SignedExpression _ -> expression.toString();
      default -> throw createQueryError(expression + " is not a value; a string must be in quotes");
    };
  }
}

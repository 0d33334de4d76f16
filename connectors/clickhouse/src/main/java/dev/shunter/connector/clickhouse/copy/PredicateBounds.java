package dev.shunter.connector.clickhouse.copy;

import com.google.common.primitives.Longs;
import dev.shunter.connector.clickhouse.catalog.ClickHouseTable;
import dev.shunter.connector.clickhouse.copy.MutationCommand.Term;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.catalog.TableColumn;
import dev.shunter.core.connector.CopySource.KeyRange;
import dev.shunter.core.type.TypeKind;
import dev.shunter.core.type.Types;
import java.time.LocalDate;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds ranges of integer and date columns whose union has every row that a mutation's predicate
 * selects.
 *
 * @param assignedNames the columns that the mutations in question change, which bound nothing
 */
record PredicateBounds(Table table, Set<String> assignedNames) {
  /** ClickHouse clamps a date outside these years to the range of its type. */
  private static final int FIRST_YEAR = 1971;

  private static final int LAST_YEAR = 2148;

  private static final Map<String, String> MIRRORED_OPERATORS =
      Map.of("=", "=", "<", ">", "<=", ">=", ">", "<", ">=", "<=");

  /** Returns null if any row may match. */
  @Nullable List<KeyRange> findRanges(List<Term> predicate) {
    if (predicate.isEmpty()) {
      return List.of();
    }
    if (predicate.size() == 1) {
      Term group = predicate.getFirst();
      return group.isParenthesized() && !group.children().isEmpty()
          ? findRanges(group.children())
          : null;
    }
    List<List<Term>> alternatives = MutationCommand.splitTerms(predicate, "OR");
    if (alternatives.size() > 1) {
      return uniteRanges(alternatives);
    }
    List<List<Term>> conjuncts = MutationCommand.splitTerms(predicate, "AND");
    return conjuncts.size() > 1 ? intersectRanges(conjuncts) : findComparedRanges(predicate);
  }

  /** Tests whether each row has the same value of a column before and after the mutations. */
  boolean isStableKey(int columnIndex) {
    TableColumn column = table.columns().get(columnIndex);
    return (Types.isInteger(column.type()) || column.type().kind() == TypeKind.DATE)
        && !assignedNames.contains(column.name())
        && !ClickHouseTable.getHandle(table).computedColumns().contains(column.name());
  }

  private @Nullable List<KeyRange> findOperandRanges(List<Term> operand) {
    return operand.size() == 1 ? findRanges(operand) : null;
  }

  private @Nullable List<KeyRange> uniteRanges(List<List<Term>> alternatives) {
    List<KeyRange> union = new ArrayList<>();
    for (List<Term> alternative : alternatives) {
      if (!(findOperandRanges(alternative) instanceof List<KeyRange> ranges)) {
        return null;
      }
      union.addAll(ranges);
    }
    return union;
  }

  /** Any conjunct bounds the rows. Takes one on the table's key, or else the narrowest. */
  private @Nullable List<KeyRange> intersectRanges(List<List<Term>> conjuncts) {
    Map<Integer, KeyRange> rangesByColumn = new HashMap<>();
    List<List<KeyRange>> candidates = new ArrayList<>();
    for (List<Term> conjunct : conjuncts) {
      if (findOperandRanges(conjunct) instanceof List<KeyRange> ranges) {
        if (ranges.size() == 1) {
          rangesByColumn.merge(
              ranges.getFirst().columnIndex(),
              ranges.getFirst(),
              (left, right) ->
                  new KeyRange(
                      left.columnIndex(),
                      Math.max(left.low(), right.low()),
                      Math.min(left.high(), right.high())));
        } else {
          candidates.add(ranges);
        }
      }
    }
    return Stream.concat(
            candidates.stream(),
            rangesByColumn.values().stream()
                .map(range -> range.low() <= range.high() ? List.of(range) : List.<KeyRange>of()))
        .min(
            Comparator.<List<KeyRange>, Boolean>comparing(ranges -> !isOnKey(ranges))
                .thenComparingDouble(
                    ranges ->
                        ranges.stream().mapToDouble(each -> 1.0 + each.high() - each.low()).sum()))
        .orElse(null);
  }

  private boolean isOnKey(List<KeyRange> ranges) {
    return ranges.stream()
        .allMatch(range -> table.primaryKey().equals(List.of(range.columnIndex())));
  }

  private @Nullable List<KeyRange> findComparedRanges(List<Term> terms) {
    int lastIndex = terms.size() - 1;
    if (findColumn(terms.getFirst()) instanceof Integer columnIndex) {
      List<Term> operand = terms.subList(2, terms.size());
      return terms.get(1).text().equals("IN")
          ? findListedRanges(columnIndex, operand)
          : findComparedRanges(columnIndex, terms.get(1).text(), operand);
    }
    return findColumn(terms.getLast()) instanceof Integer columnIndex
            && MIRRORED_OPERATORS.get(terms.get(lastIndex - 1).text()) instanceof String operator
        ? findComparedRanges(columnIndex, operator, terms.subList(0, lastIndex - 1))
        : null;
  }

  private @Nullable List<KeyRange> findListedRanges(int columnIndex, List<Term> operand) {
    if (operand.size() != 1 || !Set.of("(", "[").contains(operand.getFirst().text())) {
      return null;
    }
    List<KeyRange> ranges = new ArrayList<>();
    for (List<Term> element : MutationCommand.splitTerms(operand.getFirst().children(), ",")) {
      if (!(parseLiteral(columnIndex, element) instanceof Long value)) {
        return null;
      }
      ranges.add(new KeyRange(columnIndex, value, value));
    }
    return ranges;
  }

  /** A strict comparison includes its bound, which only reloads the rows at that bound. */
  private @Nullable List<KeyRange> findComparedRanges(
      int columnIndex, String operator, List<Term> operand) {
    if (!MIRRORED_OPERATORS.containsKey(operator)
        || !(parseLiteral(columnIndex, operand) instanceof Long value)) {
      return null;
    }
    return List.of(
        new KeyRange(
            columnIndex,
            operator.startsWith("<") ? Long.MIN_VALUE : value,
            operator.startsWith(">") ? Long.MAX_VALUE : value));
  }

  /** A number, a string or a keyword such as NULL is not the column of that name. */
  private @Nullable Integer findColumn(Term term) {
    if (!term.text().matches("`.*|(?!(?i:null|true|false|inf|nan|not)$)[a-zA-Z_]\\w*")) {
      return null;
    }
    int index = table.columns().stream().map(TableColumn::name).toList().indexOf(term.getName());
    return index >= 0 && isStableKey(index) ? index : null;
  }

  private @Nullable Long parseLiteral(int columnIndex, List<Term> terms) {
    if (table.columns().get(columnIndex).type().kind() != TypeKind.DATE) {
      return terms.size() == 1 ? Longs.tryParse(terms.getFirst().text()) : null;
    }
    List<Term> literal =
        terms.size() == 2
                && terms.getFirst().text().matches("toDate(32)?")
                && terms.getLast().isParenthesized()
            ? terms.getLast().children()
            : terms;
    if (literal.size() != 1 || !literal.getFirst().text().matches("'[-\\d]{10}'")) {
      return null;
    }
    try {
      LocalDate date = LocalDate.parse(literal.getFirst().text().replace("'", ""));
      return date.getYear() >= FIRST_YEAR && date.getYear() <= LAST_YEAR ? date.toEpochDay() : null;
    } catch (DateTimeParseException _) {
      return null;
    }
  }
}

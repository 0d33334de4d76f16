package dev.shunter.connector.mongodb.pipeline;

import dev.shunter.connector.mongodb.schema.CollectionHandle;
import dev.shunter.connector.mongodb.schema.Field;
import dev.shunter.connector.mongodb.schema.IndexAssumption;
import dev.shunter.connector.mongodb.schema.IndexAssumption.SearchedField;
import dev.shunter.connector.mongodb.schema.IndexAssumption.UniqueKey;
import dev.shunter.core.expression.ComparisonOperator;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.Expression.ArrayComparison;
import dev.shunter.core.expression.Expression.Comparison;
import dev.shunter.core.expression.Expressions;
import dev.shunter.core.type.TypeKind;
import dev.shunter.core.type.Types;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The conditions on the documents of a collection, and what its indexes can do for them. */
final class SourceFilter {
  private static final Set<ComparisonOperator> RANGE_OPERATORS =
      Set.of(
          ComparisonOperator.LESS,
          ComparisonOperator.LESS_OR_EQUAL,
          ComparisonOperator.GREATER,
          ComparisonOperator.GREATER_OR_EQUAL);

  private final CollectionHandle collection;
  private final List<Field> scannedFields;
  private final List<Template> conditions = new ArrayList<>();
  private final List<KeyList> keyLists = new ArrayList<>();
  private final Set<IndexAssumption> indexAssumptions = new HashSet<>();
  private final Set<String> indexedPaths = new HashSet<>();
  private final Set<String> equalityPaths = new HashSet<>();
  private final Set<String> rangePaths = new LinkedHashSet<>();
  private final Map<String, KeyList> indexedKeyLists = new LinkedHashMap<>();

  /** The equalities of {@link #equalityPaths} and the bounds of {@link #rangePaths}. */
  private final List<Template> indexedComparisons = new ArrayList<>();

  SourceFilter(CollectionHandle collection, List<Field> scannedFields) {
    this.collection = collection;
    this.scannedFields = scannedFields;
    indexAssumptions.add(new IndexAssumption.SourceIdentities(collection));
    if (!collection.uniquePaths().isEmpty()) {
      indexAssumptions.add(new UniqueKey(collection.name(), collection.uniquePaths()));
    }
  }

  List<Template> getConditions() {
    return conditions;
  }

  List<KeyList> getKeyLists() {
    return keyLists;
  }

  Set<IndexAssumption> getIndexAssumptions() {
    return indexAssumptions;
  }

  /** Returns false if no index starts with {@code path}, so that only the query can check it. */
  boolean addSearchedField(String path) {
    String indexName = collection.indexNamesByFirstPath().get(path);
    if (indexName == null) {
      return false;
    }
    scannedFields.stream()
        .filter(field -> field.path().equals(path) && field.isComparable())
        .forEach(
            field -> indexAssumptions.add(new SearchedField(collection.name(), field, indexName)));
    return true;
  }

  /** Tests whether one index serves both the conditions and a sort by {@code path}. */
  boolean isOrderIndexed(String path) {
    return hasIndex(path, indexedPaths, equalityPaths);
  }

  /** Returns null if parts would each repeat the whole search of some index. */
  @Nullable Splitter findSplitter() {
    if (indexedPaths.isEmpty()) {
      return collection.hasIndexStartingWith("_id") ? new Splitter.ById(collection.name()) : null;
    }
    Set<String> pointPaths = new HashSet<>(equalityPaths);
    pointPaths.addAll(indexedKeyLists.keySet());
    for (String path : rangePaths) {
      if (hasIndex(path, indexedPaths, pointPaths)
          && hasIndex(path, equalityPaths, equalityPaths)) {
        return new Splitter.ByValue(
            collection.name(), path, Template.combine("$and", indexedComparisons));
      }
    }
    return indexedKeyLists.entrySet().stream()
        .filter(entry -> isOrderIndexed(entry.getKey()))
        .map(entry -> new Splitter.ByKeys(entry.getValue()))
        .findFirst()
        .orElse(null);
  }

  /** Also selects the documents with a mismatch in a tested field, so that they raise an error. */
  void addCondition(Expression conjunct, ExpressionTranslator expressions) {
    QueryTranslator translator = new QueryTranslator(expressions.columns());
    Template query;
    KeyList keyList = null;
    if (conjunct instanceof ArrayComparison(var operator, var isAll, var value, var array)
        && operator == ComparisonOperator.EQUAL
        && !isAll
        && Constant.isConstant(array)) {
      keyList = new KeyList(new Constant(array));
      query = translator.translateMembership(value, keyList.keys(), true);
      if (query != null) {
        keyLists.add(keyList);
      }
    } else {
      query = translator.translatePredicate(conjunct, true);
    }
    List<Template> alternatives = new ArrayList<>();
    for (Field field : findTestedFields(conjunct, expressions)) {
      if (query != null && collection.trustedPaths().contains(field.path())) {
        indexedPaths.add(field.path());
        if (keyList != null) {
          indexedKeyLists.put(field.path(), keyList);
        } else if (conjunct instanceof Comparison comparison) {
          addIndexedComparison(field, comparison.operator(), query);
        }
        if (field.isComparable() && !addSearchedField(field.path())) {
          alternatives.add(Template.create(field.selectWrongTypes()));
        }
      } else if (TypeChecks.isCheckable(field)) {
        alternatives.add(TypeChecks.selectMismatches(field));
      }
      if (query == null && field.type().kind() == TypeKind.NUMERIC) {
        alternatives.add(TypeChecks.selectNonFinite(field));
        conditions.add(TypeChecks.requireFinite(field));
      }
    }
    alternatives.add(query == null ? expressions.createQuery(conjunct) : query);
    conditions.add(Template.combine("$or", alternatives));
  }

  private void addIndexedComparison(Field field, ComparisonOperator operator, Template query) {
    if (operator == ComparisonOperator.EQUAL) {
      equalityPaths.add(field.path());
      indexedComparisons.add(query);
    } else if (RANGE_OPERATORS.contains(operator)
        && (field.isTemporal() || Types.isInteger(field.type()))) {
      rangePaths.add(field.path());
      indexedComparisons.add(query);
    }
  }

  /**
   * Tests for an index with all of {@code paths}, and only {@code prefixPaths} before {@code path}.
   */
  private boolean hasIndex(String path, Set<String> paths, Set<String> prefixPaths) {
    return collection.indexes().stream()
        .anyMatch(
            index ->
                index.contains(path)
                    && index.containsAll(paths)
                    && prefixPaths.containsAll(index.subList(0, index.indexOf(path))));
  }

  /** A computed column may read any scanned field. */
  private List<Field> findTestedFields(Expression conjunct, ExpressionTranslator expressions) {
    List<Operand> operands =
        Expressions.collectColumns(conjunct).stream().map(expressions::getColumn).toList();
    return operands.stream().allMatch(Operand::hasPath)
        ? operands.stream().map(Operand::field).toList()
        : scannedFields;
  }
}

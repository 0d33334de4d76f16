package dev.shunter.connector.mongodb.pipeline;

import static dev.shunter.connector.mongodb.pipeline.Template.createDocument;

import dev.shunter.connector.mongodb.schema.CollectionHandle;
import dev.shunter.connector.mongodb.schema.Field;
import dev.shunter.core.expression.Column;
import dev.shunter.core.expression.CompiledExpression;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.Expressions;
import dev.shunter.core.expression.evaluator.ExpressionCompiler;
import dev.shunter.core.type.TypeKind;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.bson.BsonArray;
import org.bson.BsonDocument;
import org.bson.BsonValue;
import org.bson.RawBsonDocument;
import org.bson.codecs.BsonDocumentCodec;
import org.jspecify.annotations.Nullable;

/** A pipeline under construction: a source, its query, later stages, and the current columns. */
final class Pipeline {
  /** How far the stages so far follow the clauses of a find command. */
  enum Form {
    FILTERED,
    SORTED,
    LIMITED,
    GENERAL
  }

  /** How the results of disjoint parts of the collection combine, by the stages so far. */
  enum Combination {
    CONCATENATION,
    GROUP_MERGE,
    NONE
  }

  /** The stages that treat each document by itself. */
  private static final Set<String> STREAMING_STAGES =
      Set.of("$match", "$replaceWith", "$addFields", "$unset", "$lookup", "$unwind");

  private static final String OUTPUT_PREFIX = "__shunter_output";

  private final @Nullable CollectionHandle collection;
  private final List<Field> scannedFields;
  private final @Nullable SourceFilter filter;
  private final List<Column> sourceColumns;
  private final List<Expression> residualConjuncts = new ArrayList<>();
  private final List<Template> stages = new ArrayList<>();
  private final List<String> helperNames = new ArrayList<>();
  private Map<Column, Operand> columns = new LinkedHashMap<>();
  private Form form = Form.FILTERED;
  private Combination combination = Combination.CONCATENATION;
  private boolean isFirstSortKeyIndexed;
  private boolean keepsDocuments = true;

  /** Starts at a collection, or without one at a stage that the caller adds. */
  Pipeline(@Nullable CollectionHandle collection, List<Column> sourceColumns, List<Field> fields) {
    this.collection = collection;
    this.sourceColumns = sourceColumns;
    scannedFields = collection == null ? List.of() : fields;
    filter = collection == null ? null : new SourceFilter(collection, fields);
    for (int index = 0; index < fields.size(); index++) {
      columns.put(sourceColumns.get(index), Operand.createStored(fields.get(index)));
    }
  }

  @Nullable CollectionHandle getCollection() {
    return collection;
  }

  /** Returns the conditions of a pipeline that starts at a collection. */
  SourceFilter getSourceFilter() {
    return Objects.requireNonNull(filter);
  }

  List<Field> getScannedFields() {
    return scannedFields;
  }

  Form getForm() {
    return form;
  }

  Combination getCombination() {
    return combination;
  }

  @Nullable Splitter findSplitter() {
    return filter == null || combination == Combination.NONE || !residualConjuncts.isEmpty()
        ? null
        : filter.findSplitter();
  }

  /** Tests whether one index serves both the conditions and the first key of the sort. */
  boolean isFirstSortKeyIndexed() {
    return isFirstSortKeyIndexed;
  }

  void setFirstSortKey(String path) {
    isFirstSortKeyIndexed = filter != null && filter.isOrderIndexed(path);
  }

  /** Returns the arrays of the source's conditions {@code field = ANY (array)}. */
  List<KeyList> getKeyLists() {
    return filter == null ? List.of() : filter.getKeyLists();
  }

  Map<Column, Operand> getColumns() {
    return columns;
  }

  void setColumns(Map<Column, Operand> newColumns) {
    columns = newColumns;
  }

  ExpressionTranslator createTranslator() {
    return new ExpressionTranslator(columns);
  }

  /** Tests whether the results are the collection's documents, apart from helper fields. */
  boolean keepsDocuments() {
    return keepsDocuments;
  }

  void addStage(String name, Object specification) {
    keepsDocuments &= name.equals("$match");
    appendStage(name, specification);
  }

  /** Adds fields to each document, which {@link #extendDocuments} removes again. */
  void addHelperFields(Map<String, Template> values) {
    helperNames.addAll(values.keySet());
    appendStage("$addFields", values);
  }

  private void appendStage(String name, Object specification) {
    if (combination == Combination.CONCATENATION && !STREAMING_STAGES.contains(name)) {
      combination = name.equals("$group") ? Combination.GROUP_MERGE : Combination.NONE;
    }
    form = Form.GENERAL;
    stages.add(createDocument(name, specification));
  }

  /** Adds stages that a find command has as its clause {@code clause}. Null stages are omitted. */
  void addStages(Form clause, List<Template> newStages) {
    if (combination == Combination.CONCATENATION) {
      combination = Combination.NONE;
    }
    form = clause.compareTo(form) > 0 ? clause : Form.GENERAL;
    stages.addAll(newStages);
  }

  void addFilter(Expression predicate) {
    for (Expression conjunct : Expressions.splitConjuncts(predicate)) {
      if (form == Form.FILTERED
          && filter != null
          && sourceColumns.containsAll(Expressions.collectColumns(conjunct))
          && Containment.translateSuperset(conjunct, columns) instanceof Template superset) {
        filter.getConditions().add(superset);
        residualConjuncts.add(conjunct);
      } else if (form == Form.FILTERED && filter != null) {
        filter.addCondition(conjunct, createTranslator());
      } else {
        Template query = new QueryTranslator(columns).translatePredicate(conjunct, true);
        addStage("$match", query == null ? createTranslator().createQuery(conjunct) : query);
      }
    }
  }

  /** Returns the condition on the scanned fields that the query only approximates, or null. */
  @Nullable CompiledExpression compileResidual() {
    return residualConjuncts.isEmpty()
        ? null
        : ExpressionCompiler.compile(
            Expressions.combineConjuncts(residualConjuncts), sourceColumns);
  }

  /** Replaces the documents by ones with exactly {@code outputs}, named by their position. */
  void materializeColumns(List<Column> outputs) {
    Map<String, Template> values = new LinkedHashMap<>();
    Map<Column, Operand> newColumns = new LinkedHashMap<>();
    ExpressionTranslator translator = createTranslator();
    for (Column column : outputs) {
      Operand operand = translator.getColumn(column);
      String name = getPositionName(values.size());
      values.put(name, operand.raw());
      newColumns.put(column, Operand.createStored(operand.field().withPath(name)));
    }
    addStage("$replaceWith", values);
    columns = newColumns;
  }

  /** Adds the computed {@code outputs} to the documents, and returns the field of each output. */
  List<Field> extendDocuments(List<Operand> outputs) {
    Map<String, Template> values = new LinkedHashMap<>();
    List<Field> fields = new ArrayList<>();
    for (Operand output : outputs) {
      if (output.isStored()) {
        fields.add(output.field());
      } else {
        String name = OUTPUT_PREFIX + values.size();
        // Without the first output, a document would seem to have none.
        values.put(name, Template.createCall("$ifNull", output.raw(), Template.NULL));
        fields.add(output.field().withPath(name));
      }
    }
    if (!helperNames.isEmpty()) {
      appendStage("$unset", helperNames.stream().distinct().toList());
    }
    if (!values.isEmpty()) {
      appendStage("$addFields", values);
    }
    return fields;
  }

  /** Returns {@code document} without the fields that {@link #extendDocuments} has added. */
  static RawBsonDocument removeOutputs(RawBsonDocument document) {
    if (!document.containsKey(OUTPUT_PREFIX + 0)) {
      return document;
    }
    BsonDocument stored = document.decode(new BsonDocumentCodec());
    stored.keySet().removeIf(name -> name.startsWith(OUTPUT_PREFIX));
    return new RawBsonDocument(stored, new BsonDocumentCodec());
  }

  static String getPositionName(int position) {
    return "c" + position;
  }

  /** Returns the stages of a find command, whose documents the decoder validates. */
  Template finishUnchecked() {
    UnsupportedException.require(residualConjuncts.isEmpty() || form == Form.FILTERED);
    return prependQuery(getConditions());
  }

  /** Returns all stages, with a validation of the scanned fields, which it adds to the list. */
  Template finishChecked(List<Field> checkedFields) {
    UnsupportedException.require(residualConjuncts.isEmpty());
    List<Template> queries = new ArrayList<>(getConditions());
    List<Field> fields = scannedFields.stream().filter(TypeChecks::isCheckable).toList();
    if (!fields.isEmpty()) {
      queries.add(TypeChecks.createValidation(fields, checkedFields));
    }
    fields.stream()
        .filter(field -> field.type().kind() == TypeKind.NUMERIC)
        .forEach(field -> queries.add(TypeChecks.requireFinite(field)));
    return prependQuery(queries);
  }

  private Template prependQuery(List<Template> queries) {
    List<Template> allStages = new ArrayList<>();
    if (!queries.isEmpty()) {
      allStages.add(createDocument("$match", Template.combine("$and", queries)));
    }
    allStages.addAll(stages);
    return Template.compose(
        allStages,
        bindings ->
            new BsonArray(
                allStages.stream()
                    .map(stage -> stage.render(bindings))
                    .filter(BsonValue::isDocument)
                    .toList()));
  }

  private List<Template> getConditions() {
    return filter == null ? List.of() : filter.getConditions();
  }
}

package dev.shunter.connector.mongodb.pipeline;

import static dev.shunter.connector.mongodb.pipeline.Template.createDocument;
import static dev.shunter.connector.mongodb.pipeline.UnsupportedException.require;

import dev.shunter.connector.mongodb.pipeline.Pipeline.Form;
import dev.shunter.connector.mongodb.schema.CollectionHandle;
import dev.shunter.connector.mongodb.schema.Field;
import dev.shunter.core.connector.InferredSchema;
import dev.shunter.core.expression.Column;
import dev.shunter.core.plan.Assignment;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.PlanNode.Aggregate;
import dev.shunter.core.plan.PlanNode.Filter;
import dev.shunter.core.plan.PlanNode.Join;
import dev.shunter.core.plan.PlanNode.Limit;
import dev.shunter.core.plan.PlanNode.Project;
import dev.shunter.core.plan.PlanNode.Scan;
import dev.shunter.core.plan.PlanNode.SentTable;
import dev.shunter.core.plan.PlanNode.Sort;
import dev.shunter.core.plan.PlanNode.Union;
import dev.shunter.core.vector.Batch;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.bson.BsonArray;
import org.bson.BsonDocument;
import org.bson.BsonString;
import org.bson.BsonValue;
import org.jspecify.annotations.Nullable;

/** Translates a fragment to a pipeline. */
public final class PlanTranslator {
  /** {@code $lookup} plans its pipeline again for each row, so more rows are joined in Shunter. */
  private static final int MAXIMUM_SENT_ROW_COUNT = 1000;

  private final List<CollectionHandle> collections = new ArrayList<>();
  private final List<SourceFilter> sourceFilters = new ArrayList<>();
  private final List<Field> checkedFields = new ArrayList<>();

  private PlanTranslator() {}

  /** Returns null unless MongoDB can evaluate all of {@code fragment} exactly. */
  public static @Nullable MongoFragment translateFragment(String backend, PlanNode fragment) {
    PlanTranslator translator = new PlanTranslator();
    try {
      Pipeline pipeline = translator.translate(fragment);
      require(!translator.collections.isEmpty());
      // A view's collation cannot be overridden.
      require(
          isBareScan(fragment)
              || translator.collections.stream()
                  .noneMatch(one -> one.isView() && one.hasCollation()));
      return new MongoFragment(
          backend,
          fragment,
          pipeline,
          translator.collections,
          translator.checkedFields,
          translator.sourceFilters.stream()
              .flatMap(filter -> filter.getIndexAssumptions().stream())
              .distinct()
              .toList());
    } catch (UnsupportedException _) {
      return null;
    }
  }

  static boolean isBareScan(PlanNode fragment) {
    return fragment instanceof Scan
        || (fragment instanceof Project project
            && project.assignments().stream().allMatch(Assignment::isIdentity)
            && isBareScan(project.input()));
  }

  private Pipeline translate(PlanNode node) {
    if (node instanceof Join || node instanceof Union || node instanceof Aggregate) {
      // These return no whole documents, in which a field without a column could be noticed.
      require(!InferredSchema.containsScanOfAllFields(node));
    }
    return switch (node) {
      case Scan scan -> {
        CollectionHandle collection =
            (CollectionHandle) Objects.requireNonNull(scan.table().handle());
        collections.add(collection);
        Pipeline pipeline =
            new Pipeline(
                collection,
                scan.columns(),
                scan.columnIndexes().stream().map(collection.fields()::get).toList());
        sourceFilters.add(pipeline.getSourceFilter());
        yield pipeline;
      }
      case SentTable table -> translateSentTable(table);
      case Join join ->
          LookupTranslator.translateJoin(
              join, translate(join.left()), translate(join.right()), checkedFields);
      case Union union -> translateUnion(union);
      case Filter filter -> {
        Pipeline pipeline = translate(filter.input());
        pipeline.addFilter(filter.predicate());
        yield pipeline;
      }
      case Project project -> {
        Pipeline pipeline = translate(project.input());
        Map<Column, Operand> columns = new LinkedHashMap<>();
        for (Assignment assignment : project.assignments()) {
          columns.put(
              assignment.column(),
              pipeline.createTranslator().translateValue(assignment.expression()));
        }
        pipeline.setColumns(columns);
        yield pipeline;
      }
      case Aggregate aggregate -> {
        PlanNode extremeRows = IndexedExtrema.findRows(aggregate, PlanTranslator::isIndexed);
        Pipeline pipeline =
            translate(
                extremeRows != null && tryTranslate(extremeRows) != null
                    ? extremeRows
                    : aggregate.input());
        GroupTranslator.addAggregation(pipeline, aggregate);
        yield pipeline;
      }
      case Sort sort -> {
        Pipeline pipeline = translate(sort.input());
        OrderTranslator.addSort(pipeline, sort.keys());
        yield pipeline;
      }
      case Limit limit -> {
        Pipeline pipeline = translate(limit.input());
        OrderTranslator.addLimit(pipeline, limit);
        yield pipeline;
      }
      default -> throw new UnsupportedException();
    };
  }

  private static boolean isIndexed(Sort sort) {
    Pipeline pipeline = tryTranslate(sort);
    return pipeline != null
        && pipeline.getForm() == Form.SORTED
        && pipeline.isFirstSortKeyIndexed();
  }

  private static @Nullable Pipeline tryTranslate(PlanNode node) {
    try {
      return new PlanTranslator().translate(node);
    } catch (UnsupportedException _) {
      return null;
    }
  }

  private static Pipeline translateSentTable(SentTable table) {
    List<Field> fields = new ArrayList<>();
    for (Column column : table.columns()) {
      fields.add(
          Field.createComputed(column.type(), true)
              .withPath(Pipeline.getPositionName(fields.size())));
      require(fields.getLast().isComparable());
    }
    Template rows = bindings -> renderRows(table, fields, bindings);
    Pipeline pipeline = new Pipeline(null, table.columns(), fields);
    pipeline.addStage("$documents", createDocument("$literal", rows));
    return pipeline;
  }

  private static BsonValue renderRows(SentTable table, List<Field> fields, Bindings bindings) {
    if (bindings.arguments() == null) {
      return new BsonString("<table " + table.tableIndex() + ">");
    }
    List<Batch> batches = bindings.arguments().tables().get(table.tableIndex());
    if (batches.stream().mapToLong(Batch::rowCount).sum() > MAXIMUM_SENT_ROW_COUNT) {
      throw bindings.createRejection(
          "a sent table has more than " + MAXIMUM_SENT_ROW_COUNT + " rows");
    }
    BsonArray rows = new BsonArray();
    for (Batch batch : batches) {
      for (int row = 0; row < batch.rowCount(); row++) {
        BsonDocument document = new BsonDocument();
        for (int column = 0; column < fields.size(); column++) {
          Field field = fields.get(column);
          Object value = batch.getColumn(column).getValue(row);
          document.put(field.path(), ExpressionTranslator.encodeExactly(value, field, bindings));
        }
        rows.add(document);
      }
    }
    return rows;
  }

  private Pipeline translateUnion(Union union) {
    require(!union.inputs().isEmpty());
    Pipeline result = translateUnionInput(union.inputs().getFirst(), union.columns());
    for (PlanNode input : union.inputs().subList(1, union.inputs().size())) {
      Pipeline pipeline = translateUnionInput(input, union.columns());
      CollectionHandle collection = pipeline.getCollection();
      if (collection == null) {
        throw new UnsupportedException();
      }
      // A transaction does not allow $unionWith.
      require(collections.stream().allMatch(one -> one.transactionalSourceNames().isEmpty()));
      result.addStage(
          "$unionWith",
          createDocument(
              "coll", collection.name(), "pipeline", pipeline.finishChecked(checkedFields)));
    }
    return result;
  }

  /** Gives all inputs the same fields, whatever their own types and encodings. */
  private Pipeline translateUnionInput(PlanNode input, List<Column> outputs) {
    Pipeline pipeline = translate(input);
    Map<Column, Operand> columns = new LinkedHashMap<>();
    for (Column column : input.columns()) {
      Column output = outputs.get(columns.size());
      Template value = pipeline.createTranslator().getColumn(column).getSelfContainedValue();
      columns.put(output, Operand.createComputed(value, output.type().withoutModifiers(), true));
    }
    pipeline.setColumns(columns);
    pipeline.materializeColumns(outputs);
    return pipeline;
  }
}

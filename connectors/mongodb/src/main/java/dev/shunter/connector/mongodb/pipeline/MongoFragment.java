package dev.shunter.connector.mongodb.pipeline;

import dev.shunter.connector.mongodb.codec.MismatchException;
import dev.shunter.connector.mongodb.codec.RowDecoder;
import dev.shunter.connector.mongodb.pipeline.Command.Aggregation;
import dev.shunter.connector.mongodb.pipeline.Command.Find;
import dev.shunter.connector.mongodb.pipeline.Pipeline.Combination;
import dev.shunter.connector.mongodb.pipeline.Pipeline.Form;
import dev.shunter.connector.mongodb.schema.CollectionHandle;
import dev.shunter.connector.mongodb.schema.Field;
import dev.shunter.connector.mongodb.schema.IndexAssumption;
import dev.shunter.core.connector.FragmentArguments;
import dev.shunter.core.expression.CompiledExpression;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.PreparedFragment;
import dev.shunter.core.vector.Batch;
import dev.shunter.core.vector.BatchSink;
import dev.shunter.core.vector.Vector;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.bson.BsonDocument;
import org.bson.BsonInt32;
import org.bson.BsonValue;
import org.bson.RawBsonDocument;
import org.jspecify.annotations.Nullable;

/**
 * A translated fragment. If it only filters, sorts and limits stored fields, it is a find command,
 * which costs the server less than an aggregation.
 */
public final class MongoFragment implements PreparedFragment {
  private final String backend;
  private final List<CollectionHandle> collections;
  private final List<Field> checkedFields;
  private final List<IndexAssumption> indexAssumptions;
  private final boolean isBareScan;
  private final @Nullable String source;
  private final boolean isFind;

  /** Whether it returns the whole documents of an inferred table, as {@code SELECT *} needs. */
  private final boolean readsAllFields;

  private final @Nullable Splitter splitter;
  private final boolean needsGroupMerge;
  private final boolean isFirstSortKeyIndexed;
  private final List<Field> fields = new ArrayList<>();
  private final List<KeyList> divisibleKeyLists;
  private final Template stages;
  private final BsonDocument projection = new BsonDocument("_id", new BsonInt32(0));
  private final BatchSize batchSize = new BatchSize();
  private final RowDecoder decoder;
  private final @Nullable CompiledExpression residual;
  private final int[] outputIndexes;

  MongoFragment(
      String backend,
      PlanNode fragment,
      Pipeline pipeline,
      List<CollectionHandle> collections,
      List<Field> checkedFields,
      List<IndexAssumption> indexAssumptions) {
    this.indexAssumptions = indexAssumptions;
    this.backend = backend;
    this.collections = collections;
    this.checkedFields = checkedFields;
    isBareScan = PlanTranslator.isBareScan(fragment);
    CollectionHandle collection = pipeline.getCollection();
    source = collection == null ? null : collection.name();
    needsGroupMerge = pipeline.getCombination() == Combination.GROUP_MERGE;
    divisibleKeyLists =
        pipeline.getCombination() == Combination.CONCATENATION ? pipeline.getKeyLists() : List.of();
    List<Operand> outputs =
        fragment.columns().stream().map(pipeline.createTranslator()::getColumn).toList();
    isFind = pipeline.getForm() != Form.GENERAL && outputs.stream().allMatch(Operand::isStored);
    readsAllFields =
        (isFind || returnsDocuments(pipeline, outputs))
            && collections.getFirst().schemaKey() != null
            && Set.copyOf(pipeline.getScannedFields()).size()
                == collections.getFirst().fields().size();
    splitter = collections.getFirst().supportsSnapshots() ? pipeline.findSplitter() : null;
    isFirstSortKeyIndexed = pipeline.isFirstSortKeyIndexed();
    if (isFind) {
      stages = pipeline.finishUnchecked();
      fields.addAll(pipeline.getScannedFields());
      // Whole top-level fields take the server's fast projection path.
      fields.forEach(field -> projection.put(field.splitPath().getFirst(), new BsonInt32(1)));
      if (fields.isEmpty()) {
        projection.put("__shunter_nothing", new BsonInt32(1));
      } else if (readsAllFields || fields.stream().anyMatch(Field::hasLiteralName)) {
        projection.clear();
      }
      outputIndexes = outputs.stream().map(Operand::field).mapToInt(fields::indexOf).toArray();
    } else if (readsAllFields) {
      fields.addAll(pipeline.extendDocuments(outputs));
      stages = pipeline.finishChecked(checkedFields);
      outputIndexes = IntStream.range(0, fields.size()).toArray();
    } else {
      pipeline.materializeColumns(fragment.columns());
      stages = pipeline.finishChecked(checkedFields);
      outputs.forEach(
          output -> fields.add(output.field().withPath(Pipeline.getPositionName(fields.size()))));
      outputIndexes = IntStream.range(0, fields.size()).toArray();
    }
    residual = pipeline.compileResidual();
    decoder = new RowDecoder(backend, fields);
  }

  private static boolean returnsDocuments(Pipeline pipeline, List<Operand> outputs) {
    return pipeline.keepsDocuments()
        && outputs.stream()
            .filter(Operand::isStored)
            .map(Operand::field)
            .collect(Collectors.toSet())
            .containsAll(pipeline.getScannedFields());
  }

  @Override
  public String getNativeText() {
    String pipeline =
        renderStages(new Bindings(backend, null, Map.of())).stream()
            .map(BsonDocument::toJson)
            .collect(Collectors.joining(", ", "[", "]"));
    String target = source == null ? "db" : "db." + source;
    return isFind
        ? target + " find " + pipeline + " projection " + projection.toJson()
        : target + " aggregate " + pipeline;
  }

  @Override
  public boolean isSplittable() {
    return splitter != null;
  }

  /** Tests whether the results of {@link #splitCommand} need a {@link GroupMerge}. */
  public boolean needsGroupMerge() {
    return needsGroupMerge;
  }

  /** Returns every collection that the fragment reads; there is at least one. */
  public List<CollectionHandle> getCollections() {
    return collections;
  }

  public List<IndexAssumption> getIndexAssumptions() {
    return indexAssumptions;
  }

  public BatchSize getBatchSize() {
    return batchSize;
  }

  public boolean isBareScan() {
    return isBareScan;
  }

  /** Returns commands whose results, concatenated, are the fragment's. */
  public List<Command> createCommands(FragmentArguments arguments) {
    Bindings bindings = new Bindings(backend, arguments, Map.of());
    for (KeyList keyList : divisibleKeyLists) {
      if (keyList.isTooLarge(bindings)) {
        return keyList.divideKeys(bindings, arguments.splitCount()).stream()
            .map(this::createCommand)
            .toList();
      }
    }
    return List.of(createCommand(bindings));
  }

  /** Returns commands over disjoint parts of the documents that a splittable fragment reads. */
  public List<Command> splitCommand(FragmentArguments arguments, CommandRunner runner) {
    Bindings bindings = new Bindings(backend, arguments, Map.of());
    return Objects.requireNonNull(splitter)
        .splitCommand(
            new Splitter.Request(this::createCommand, bindings, runner), arguments.splitCount());
  }

  /**
   * Produces the rows of one of the fragment's commands.
   *
   * @param unknownFieldConsumer receives the documents for which an inferred table lacks a column
   */
  public void readRows(
      Command command,
      FragmentArguments arguments,
      CommandRunner runner,
      Consumer<RawBsonDocument> unknownFieldConsumer,
      BatchSink sink) {
    BatchSink outputSink =
        batch -> {
          Batch selected = residual == null ? batch : residual.filter(batch, arguments.context());
          if (selected.rowCount() > 0) {
            sink.accept(selectOutputs(selected));
          }
        };
    PrefixSort prefixSort =
        isFirstSortKeyIndexed && command instanceof Find find ? new PrefixSort(find, fields) : null;
    if (prefixSort != null && prefixSort.isApplicable()) {
      // Rows too wide for one batch are sorted by the server.
      List<Batch> batches = new ArrayList<>(2);
      decodeRows(
          prefixSort.createCommand(),
          runner,
          unknownFieldConsumer,
          batch -> {
            if (batches.size() < 2) {
              batches.add(batch);
            }
          });
      if (batches.isEmpty()) {
        return;
      }
      Batch rows = batches.size() > 1 ? null : prefixSort.selectRows(batches.getFirst());
      if (rows != null) {
        outputSink.accept(rows);
        return;
      }
    }
    decodeRows(command, runner, unknownFieldConsumer, outputSink);
  }

  /** Returns the mismatch that a server's error message reports, if it reports one. */
  public @Nullable MismatchException findMismatch(String errorMessage) {
    return TypeChecks.parseFailure(backend, errorMessage, checkedFields);
  }

  private void decodeRows(
      Command command,
      CommandRunner runner,
      Consumer<RawBsonDocument> unknownFieldConsumer,
      BatchSink sink) {
    RowDecoder.Writer writer = decoder.createWriter(sink);
    runner.runCommand(
        command,
        document -> {
          if (writer.writeDocument(document) && readsAllFields) {
            unknownFieldConsumer.accept(Pipeline.removeOutputs(document));
          }
        });
    writer.finish();
  }

  private Batch selectOutputs(Batch batch) {
    List<Vector> columns = new ArrayList<>(outputIndexes.length);
    for (int index : outputIndexes) {
      columns.add(batch.getColumn(index));
    }
    return new Batch(columns, batch.rowCount());
  }

  private Command createCommand(Bindings bindings) {
    List<BsonDocument> rendered = renderStages(bindings);
    if (!isFind) {
      return new Aggregation(source, rendered);
    }
    BsonDocument clauses = new BsonDocument();
    // The $match of LIMIT 0 comes last, and replaces the query.
    rendered.forEach(clauses::putAll);
    int limit = readCount(clauses, "$limit", bindings);
    BsonDocument filter = clauses.getDocument("$match", new BsonDocument());
    return new Find(
        Objects.requireNonNull(source),
        filter,
        projection,
        clauses.getDocument("$sort", null),
        readCount(clauses, "$skip", bindings),
        limit);
  }

  private List<BsonDocument> renderStages(Bindings bindings) {
    return stages.render(bindings).asArray().stream().map(BsonValue::asDocument).toList();
  }

  private static int readCount(BsonDocument clauses, String name, Bindings bindings) {
    BsonValue count = clauses.get(name, new BsonInt32(0));
    if (!count.isInt32()) {
      throw bindings.createRejection("a row count exceeds " + Integer.MAX_VALUE);
    }
    return count.asInt32().getValue();
  }
}

package dev.shunter.bench.workload.generated;

import dev.shunter.bench.workload.Query;
import dev.shunter.bench.workload.QueryClass;
import dev.shunter.bench.workload.Template;
import dev.shunter.sandbox.data.BackendKind;
import dev.shunter.sandbox.data.Dataset;
import dev.shunter.sandbox.data.DatasetSchema;
import dev.shunter.sandbox.data.DuckDb;
import dev.shunter.sandbox.data.Sql;
import dev.shunter.sandbox.support.LocalFiles;
import dev.shunter.sandbox.support.Tasks;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Random tables, foreign keys, access paths and backends, with queries. The seed determines all but
 * the sizes.
 */
public final class GeneratedSchema {
  private static final int QUERY_COUNT = 20;

  /** Tables of similar size, which share {@code totalRowCount} rows at scale 1 unevenly. */
  private record SizeClass(
      int tableCount, long totalRowCount, boolean isScaled, List<BackendKind> kinds) {}

  /**
   * Loading the largest tables into a document store or a graph store would take hours at scale.
   */
  private static final List<SizeClass> SIZE_CLASSES =
      List.of(
          new SizeClass(5, 25_000, false, List.of(BackendKind.values())),
          new SizeClass(5, 1_000_000, true, List.of(BackendKind.values())),
          new SizeClass(
              3,
              15_000_000,
              true,
              List.of(BackendKind.ROW_STORE, BackendKind.WAREHOUSE, BackendKind.LAKE)));

  private final List<GeneratedTable> tables = new ArrayList<>();
  private final long seed;

  public GeneratedSchema(long seed, double scale) {
    this.seed = seed;
    RandomGenerator random = new SplittableRandom(seed);
    for (SizeClass sizeClass : SIZE_CLASSES) {
      List<BackendKind> kinds = new ArrayList<>(sizeClass.kinds());
      Collections.shuffle(kinds, random);
      double[] weights =
          random.doubles(sizeClass.tableCount()).map(exponent -> Math.pow(20, exponent)).toArray();
      double rowsPerWeight =
          sizeClass.totalRowCount()
              * (sizeClass.isScaled() ? scale : 1)
              / Arrays.stream(weights).sum();
      for (int index = 0; index < weights.length; index++) {
        tables.add(
            new GeneratedTable(
                "t" + (tables.size() + 1),
                kinds.get(index),
                Math.max(10, Math.round(weights[index] * rowsPerWeight)),
                (int) Math.pow(200, random.nextDouble(0.4, 1)),
                random.nextBoolean(),
                drawReferences(
                    random, sizeClass.isScaled() ? random.nextInt(2, 5) : random.nextInt(2))));
      }
    }
  }

  public DatasetSchema createSchema() {
    return DatasetSchema.parse(
        Stream.concat(
                Stream.of(BackendKind.values())
                    .map(
                        kind ->
                            "CREATE SCHEMA %s; -- %s%n"
                                .formatted(GeneratedTable.getBackend(kind), kind.getDescription())),
                tables.stream().map(GeneratedTable::formatDefinition))
            .collect(Collectors.joining()));
  }

  public Dataset generateDataset(Path outputDirectory) {
    Dataset dataset = new Dataset(createSchema(), LocalFiles.createDirectories(outputDirectory));
    Tasks.runConcurrently(
        "generate data",
        tables,
        table -> {
          try (var connection = DuckDb.openInMemory()) {
            Sql.executeStatement(
                connection,
                "CREATE MACRO draw_uniform(key, stream) AS (hash(xor(hash(key), hash(%d, stream))) >> 11) / pow(2, 53)"
                    .formatted(seed));
            DuckDb.writeParquet(
                connection,
                table.formatRowQuery(),
                dataset.getFile(dataset.schema().getTable(table.getQualifiedName())));
          }
        });
    return dataset;
  }

  /** Returns the measured queries. */
  public List<Template> createTemplates() {
    return streamTemplates().limit(QUERY_COUNT).toList();
  }

  /** Returns an endless sequence of other queries. */
  public Iterator<Query> createTrainingQueries() {
    return streamTemplates()
        .skip(QUERY_COUNT)
        .map(template -> Query.createAdHoc(template.getName(), template.getText()))
        .iterator();
  }

  private Stream<Template> streamTemplates() {
    var generator = new JoinGraphGenerator(tables, new SplittableRandom(seed).split());
    var count = new AtomicInteger();
    return Stream.generate(generator::generateQuery)
        .distinct()
        .map(text -> new Template("graph" + count.incrementAndGet(), QueryClass.AD_HOC, text));
  }

  private List<GeneratedTable.Reference> drawReferences(RandomGenerator random, int count) {
    List<GeneratedTable> parents = new ArrayList<>(tables);
    Collections.shuffle(parents, random);
    GeneratedTable.Distribution[] distributions = GeneratedTable.Distribution.values();
    return parents.stream()
        .limit(count)
        .map(
            parent ->
                new GeneratedTable.Reference(
                    parent,
                    distributions[random.nextInt(distributions.length)],
                    random.nextBoolean()))
        .toList();
  }
}

package dev.shunter.bench.environment;

import dev.shunter.bench.load.Endpoint;
import dev.shunter.bench.workload.ParameterDomains;
import dev.shunter.bench.workload.PeakWorkload;
import dev.shunter.bench.workload.Query;
import dev.shunter.bench.workload.Template;
import dev.shunter.bench.workload.Tpch;
import dev.shunter.bench.workload.generated.GeneratedSchema;
import dev.shunter.bench.workload.suite.Suite;
import dev.shunter.sandbox.Engines;
import dev.shunter.sandbox.PlannerDescription;
import dev.shunter.sandbox.ReferenceDatabase;
import dev.shunter.sandbox.Sandbox;
import dev.shunter.sandbox.SandboxOptions;
import dev.shunter.sandbox.SandboxSpecification;
import dev.shunter.sandbox.data.Dataset;
import dev.shunter.sandbox.data.DatasetSchema;
import dev.shunter.sandbox.data.FreightGenerator;
import dev.shunter.sandbox.support.LocalFiles;
import dev.shunter.sandbox.support.Tasks;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The sandbox and the reference database of a benchmark. Closing it, or the exit of the JVM, stops
 * and deletes what it started.
 */
public final class BenchEnvironment implements AutoCloseable {
  private final Path scratchDirectory;
  private final long seed;
  private final Suite suite;
  private final Deque<AutoCloseable> resources = new ConcurrentLinkedDeque<>();
  private final Sandbox sandbox;

  private @Nullable ReferenceDatabase reference;
  private @Nullable ParameterDomains domains;

  public BenchEnvironment(EnvironmentOptions options) {
    this(options, _ -> {});
  }

  /** Applies {@code customizer} to the options of the sandbox, unless it attaches to one. */
  public BenchEnvironment(EnvironmentOptions options, Consumer<SandboxOptions.Builder> customizer) {
    this(options, Suite.PEAK, customizer);
  }

  private BenchEnvironment(
      EnvironmentOptions options, Suite suite, Consumer<SandboxOptions.Builder> customizer) {
    this.suite = suite;
    seed = options.seed;
    Path directory =
        Tasks.callStep(
            "create a temporary directory", () -> Files.createTempDirectory("shunter-bench-"));
    scratchDirectory = directory;
    resources.push(() -> LocalFiles.deleteRecursively(directory));
    Runtime.getRuntime().addShutdownHook(new Thread(this::close));
    if (options.directory == null || !suite.usesFreightData()) {
      Path parent = Objects.requireNonNullElse(options.retainedDirectory, directory);
      Dataset generated = suite.usesFreightData() ? null : prepareDataset(options, suite, parent);
      SandboxOptions.Builder builder =
          options.createBuilder(
              parent.resolve("sandbox"),
              generated == null ? DatasetSchema.loadFreight() : generated.schema());
      if (generated != null) {
        builder.dataDirectory(generated.directory());
      }
      customizer.accept(builder);
      sandbox = Sandbox.up(builder.build());
      for (PlannerDescription planner : sandbox.getCluster().planners()) {
        resources.push(() -> LocalFiles.deleteRecursively(Path.of(planner.dataDirectory())));
      }
      resources.push(sandbox);
    } else {
      sandbox = Sandbox.attach(options.directory);
    }
  }

  /**
   * Creates an environment with the data of {@code suite}; data other than freight gets a new
   * sandbox.
   */
  public static BenchEnvironment createForSuite(EnvironmentOptions options, Suite suite) {
    return new BenchEnvironment(options, suite, _ -> {});
  }

  /** Generates the data of {@code suite} below {@code parent}, unless an earlier run has. */
  private static Dataset prepareDataset(EnvironmentOptions options, Suite suite, Path parent) {
    Path directory =
        parent
            .toAbsolutePath()
            .resolve(suite.getLabel() + "-" + options.scale + "-" + options.seed);
    Path completionMarker = directory.resolve(".complete");
    GeneratedSchema schema = new GeneratedSchema(options.seed, options.scale);
    if (Files.exists(completionMarker)) {
      return new Dataset(
          suite == Suite.TPCH ? Tpch.loadSchema() : schema.createSchema(), directory);
    }
    Dataset dataset =
        suite == Suite.TPCH
            ? Tpch.generateDataset(directory, options.scale)
            : schema.generateDataset(directory);
    LocalFiles.writeText(completionMarker, "");
    return dataset;
  }

  public Sandbox getSandbox() {
    return sandbox;
  }

  public boolean hasStandins() {
    return sandbox.getSpecification().engines() == Engines.STANDIN;
  }

  /** Returns a directory that is deleted on close. */
  public Path getScratchDirectory() {
    return scratchDirectory;
  }

  /** Closes {@code resource} with this environment, before the resources registered earlier. */
  public <T extends AutoCloseable> T registerResource(T resource) {
    resources.push(resource);
    return resource;
  }

  /** Returns the sandbox's initial rows, including those of backends on other machines. */
  public Dataset getDataset() {
    return sandbox.completeDataset();
  }

  /** Returns the initial rows of {@code schema}, which are generated if a file is not local. */
  public Dataset findOrGenerateDataset(DatasetSchema schema) {
    Dataset local = new Dataset(schema, sandbox.getDataset().directory());
    if (local.getTables().stream().map(local::getFile).allMatch(Files::exists)) {
      return local;
    }
    // A machine holds only its own backends' files, and the generator is deterministic.
    SandboxSpecification specification = sandbox.getSpecification();
    Dataset generated = new Dataset(schema, scratchDirectory.resolve("data"));
    FreightGenerator.generate(generated, specification.scale(), specification.seed());
    return generated;
  }

  /** Returns the reference with the sandbox's data, which the first call starts and loads. */
  public synchronized ReferenceDatabase getReference() throws SQLException {
    if (reference == null) {
      reference = startDatabase();
      if (suite == Suite.TPCH) {
        Tpch.indexReference(reference);
      }
    }
    return reference;
  }

  /** Starts another PostgreSQL server with all the sandbox's data. */
  public ReferenceDatabase startDatabase() {
    System.out.println("Loading all tables into one PostgreSQL server");
    ReferenceDatabase database =
        registerResource(ReferenceDatabase.start(scratchDirectory, getDataset()));
    sandbox.getAddedDatasets().forEach(database::addRows);
    return database;
  }

  public synchronized ParameterDomains getDomains() throws SQLException {
    if (domains == null) {
      domains =
          !suite.usesFreightData()
              ? ParameterDomains.EMPTY
              : ParameterDomains.readDomains(getDataset(), seed);
    }
    return domains;
  }

  /** Starts the peak mix's query stream; each call returns the same sequence. */
  public PeakWorkload createWorkload() throws SQLException {
    return new PeakWorkload(getDomains(), seed);
  }

  /**
   * Returns one query per template of a suite, after {@code rewrite}; always with the same values.
   */
  public List<Query> createQueries(Suite suite, UnaryOperator<Template> rewrite)
      throws SQLException {
    ParameterDomains currentDomains = getDomains();
    return suite.readTemplates(sandbox.getSpecification().scale(), seed).stream()
        .map(template -> rewrite.apply(template).createFixedQuery(currentDomains, seed))
        .toList();
  }

  public List<Endpoint> listPlanners(String policy) {
    return Endpoint.listPlanners(sandbox.getCluster(), policy);
  }

  /** Returns the process ids of the planners, as one group, and of each backend. */
  public Map<String, List<Long>> getProcessGroups() {
    Map<String, List<Long>> groups = new LinkedHashMap<>();
    groups.put(
        "planners", sandbox.getCluster().planners().stream().map(PlannerDescription::pid).toList());
    sandbox
        .getCluster()
        .backends()
        .forEach(backend -> groups.put(backend.name(), List.of(backend.pid())));
    return groups;
  }

  @Override
  public void close() {
    synchronized (resources) {
      for (AutoCloseable resource = resources.poll();
          resource != null;
          resource = resources.poll()) {
        try {
          resource.close();
        } catch (Exception e) {
          System.err.println("warning: cleanup failed: " + e.getMessage());
        }
      }
    }
  }
}

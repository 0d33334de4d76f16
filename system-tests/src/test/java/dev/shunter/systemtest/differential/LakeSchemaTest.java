package dev.shunter.systemtest.differential;

import dev.shunter.sandbox.SandboxOptions;
import dev.shunter.sandbox.data.BackendKind;
import dev.shunter.sandbox.engine.SeaweedFsServer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.io.TempDir;

/** Generated lake layouts and Parquet types, written by DuckDB and served by SeaweedFS. */
final class LakeSchemaTest extends GeneratedSchemaSuite {
  private static final int TABLE_COUNT = 2;

  @TempDir Path scratchDirectory;
  private final List<LakeTableGenerator> generators = new ArrayList<>();

  LakeSchemaTest() {
    super(BackendKind.LAKE);
  }

  @Override
  void configureSandbox(SandboxOptions.Builder options) {
    options.plannerSetting("backends." + BACKEND + ".table_per_directory", true);
  }

  @Override
  List<EngineTable> createTables(Random random, String namePrefix) throws Exception {
    for (int index = 0; index < TABLE_COUNT; index++) {
      generators.add(
          new LakeTableGenerator(
              namePrefix + "t" + index,
              getServer(SeaweedFsServer.class),
              scratchDirectory,
              random));
      generators.getLast().createFiles(random);
    }
    return describeTables();
  }

  @Override
  List<EngineTable> changeTables(Random random, List<EngineTable> tables) throws Exception {
    for (LakeTableGenerator generator : generators) {
      generator.changeOneFile(random);
    }
    return describeTables();
  }

  /** Each concurrent query reads one table. */
  @Override
  boolean wasChangeAtomic() {
    return true;
  }

  @Override
  void dropTables(List<EngineTable> tables) throws Exception {
    for (LakeTableGenerator generator : generators) {
      generator.deleteFiles();
    }
    generators.clear();
  }

  private List<EngineTable> describeTables() {
    return generators.stream().map(LakeTableGenerator::describeTable).toList();
  }
}

package dev.shunter.connector.lake;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.reflect.Reflection;
import dev.shunter.connector.lake.store.DirectoryStore;
import dev.shunter.connector.lake.store.ObjectStore;
import dev.shunter.connector.lake.store.StoredObject;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.catalog.UnservedRelation;
import dev.shunter.core.connector.Connector;
import dev.shunter.core.connector.Discovery;
import dev.shunter.core.connector.ExposedName;
import dev.shunter.core.connector.RelationFilter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A read of one name gives the result of a discovery, without listing the other tables. */
class ReadByNameTest {
  private static final String LONG_NAME = "long".repeat(17);
  private static final String FILE_NAME =
      "part-00000-0b1c2d3e-4f50-4172-8394-a5b6c7d8e9f0-c000.snappy.parquet";

  private final Set<String> listedPaths = ConcurrentHashMap.newKeySet();
  private Connector connector;

  @BeforeEach
  void createLake(@TempDir Path directory) throws Exception {
    Path source = directory.resolve("rates.parquet");
    LakeFixture.writeQuery(source, "SELECT 1 AS id");
    for (String path :
        List.of(
            "events/day=1/" + FILE_NAME,
            "shop/orders/" + FILE_NAME,
            "shop/refunds/" + FILE_NAME,
            "shop_refunds.parquet",
            "exports/north_2025.parquet",
            "exports/south_2025.parquet",
            "archive/old/first.parquet",
            "hudi/table/" + FILE_NAME,
            "hudi/.hoodie/hoodie.properties",
            LONG_NAME + "/inner/" + FILE_NAME)) {
      Files.createDirectories(requireNonNull(directory.resolve(path).getParent()));
      Files.copy(source, directory.resolve(path));
    }
    Map<String, Object> tables =
        Map.of("history", declareTable("archive/old"), "north", declareTable("exports", "north_*"));
    var configuration =
        new ObjectMapper()
            .convertValue(
                Map.of("location", directory.toUri(), "tables", tables), LakeConfiguration.class);
    connector =
        new LakeConnector(
            "lake", recordListings(new DirectoryStore("lake", directory)), configuration);
  }

  @AfterEach
  void closeLake() {
    connector.close();
  }

  @Test
  void servesAndRefusesEachNameAsADiscoveryDoes() {
    Discovery whole = connector.discoverRelations(RelationFilter.ALL);
    assertThat(whole.tables())
        .extracting(Table::name)
        .contains("rates", "events", "shop_orders", "history", "north");
    assertThat(whole.unservedRelations())
        .extracting(UnservedRelation::name)
        .contains("shop_refunds", "hudi", LONG_NAME.substring(0, 63));
    for (Table table : whole.tables()) {
      assertThat(readName(table.name()).tables()).containsExactly(table);
    }
    for (UnservedRelation relation : whole.unservedRelations()) {
      Discovery read = readName(relation.name());
      assertThat(read.unservedRelations()).contains(relation);
      assertThat(read.tables()).extracting(Table::name).doesNotContain(relation.name());
    }
    assertThat(readName("hudi_table").tables()).isEmpty();
  }

  @Test
  void listsNoFileOfAnotherTable() {
    assertThat(readName("shop_orders").tables()).hasSize(1);
    assertThat(readName("absent").tables()).isEmpty();
    assertThat(listedPaths)
        .filteredOn(path -> path.contains("/") && !path.endsWith("/"))
        .containsExactly("shop/orders/" + FILE_NAME);
  }

  private static LakeConfiguration.TableDeclaration declareTable(String path, String... files) {
    return new LakeConfiguration.TableDeclaration(
        path, List.of(files), null, List.of(), List.of(), null, List.of());
  }

  private Discovery readName(String name) {
    return requireNonNull(
        connector.readRelations(RelationFilter.ALL, Set.of(new ExposedName("lake", name))));
  }

  private ObjectStore recordListings(ObjectStore store) {
    return Reflection.newProxy(
        ObjectStore.class,
        (_, method, arguments) -> {
          Object result = method.invoke(store, arguments);
          if (method.getName().equals("listObjects")) {
            ((List<?>) result).forEach(object -> listedPaths.add(((StoredObject) object).path()));
          }
          return result;
        });
  }
}

package dev.shunter.catalog.backend;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.catalog.TableColumn;
import dev.shunter.core.connector.Connector;
import dev.shunter.core.connector.Discovery;
import dev.shunter.core.connector.ExposedName;
import dev.shunter.core.connector.RelationFilter;
import dev.shunter.core.connector.RelationListing;
import dev.shunter.core.connector.RelationListing.ListedRelation;
import dev.shunter.core.type.Type;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Polls and reads by name, and the state in which they leave {@link BackendTables}. */
class TableReaderTest {
  private static final int SMALL_TABLE_COUNT = 3;

  /** Each table has as many columns as its version. */
  private final Map<String, Integer> versionsByName = new TreeMap<>(Map.of("a", 1, "b", 1));

  private final List<String> readNames = new ArrayList<>();
  private final AtomicInteger publicationCount = new AtomicInteger();
  private final BackendTables tables =
      new BackendTables("sales", publicationCount::incrementAndGet);
  private final TableReader reader =
      new TableReader(createConnector(), RelationFilter.ALL, tables, SMALL_TABLE_COUNT);

  @Test
  void readsASmallBackendWholeAndKeepsItsUnchangedTables() {
    reader.pollTables(Set.of());
    Table unchanged = tables.findTable(createName("a"));
    long changeCount = tables.getChangeCount();
    reader.pollTables(Set.of());
    assertThat(publicationCount).hasValue(1);
    assertThat(tables.getChangeCount()).isEqualTo(changeCount);

    versionsByName.put("b", 2);
    reader.pollTables(Set.of());
    assertThat(listLoadedTables()).containsExactly("a:1", "b:2");
    assertThat(tables.findTable(createName("a"))).isNotNull().isSameAs(unchanged);
    assertThat(tables.getChangeCount()).isGreaterThan(changeCount);
  }

  @Test
  void pollsOnlyTheLoadedTablesOfALargeBackendThatHaveChangedOrWereUsed() {
    versionsByName.putAll(Map.of("c", 1, "d", 1, "e", 1));
    reader.pollTables(Set.of());
    assertThat(readNames).isEmpty();
    assertThat(tables.getState().countTables()).isEqualTo(5);
    reader.requestLoad(createNames("a", "b", "c", "d")).join();
    assertThat(tables.isListingOutdated()).isFalse();

    readNames.clear();
    versionsByName.putAll(Map.of("a", 2, "e", 2));
    versionsByName.remove("b");
    reader.pollTables(createNames("c"));
    assertThat(readNames).containsExactlyInAnyOrder("a", "b", "c");
    assertThat(listLoadedTables()).containsExactly("a:2", "c:1", "d:1");
    assertThat(tables.isListingOutdated()).isFalse();
  }

  @Test
  void loadsEachTableOnceInPages() {
    List<String> names = IntStream.range(0, 100).mapToObj(index -> "t" + index).toList();
    names.forEach(name -> versionsByName.put(name, 1));
    reader.pollTables(Set.of());
    reader.requestLoad(createNames("t7")).join();
    reader.requestLoad(createNames(names.toArray(String[]::new))).join();
    assertThat(readNames).containsExactlyInAnyOrderElementsOf(names);
    assertThat(publicationCount).hasValueLessThan(10);
  }

  @Test
  void outdatesTheListingOnlyAfterAChange() {
    reader.pollTables(Set.of());
    assertThat(reader.tryReadTables(createNames("a", "misspelled"))).isTrue();
    assertThat(tables.isListingOutdated()).isFalse();
    assertThat(publicationCount).hasValue(1);

    versionsByName.put("c", 1);
    assertThat(reader.tryReadTables(createNames("c"))).isTrue();
    assertThat(tables.isListingOutdated()).isTrue();
    reader.pollTables(Set.of());
    assertThat(tables.isListingOutdated()).isFalse();
  }

  @Test
  void ignoresAReadThatEndsAfterALaterOne() {
    reader.pollTables(Set.of());
    long readNumber = tables.startRead();
    Discovery outdated = readTables(List.of("a", "b"));
    versionsByName.put("a", 2);
    versionsByName.remove("b");
    reader.pollTables(Set.of());

    tables.applyRead(readNumber, createNames("a", "b"), outdated);
    assertThat(listLoadedTables()).containsExactly("a:2");
  }

  @Test
  void repeatsAFailedPublicationWithTheNextRead() {
    BackendTables failing =
        new BackendTables(
            "sales",
            () -> {
              if (publicationCount.incrementAndGet() == 1) {
                throw new IllegalStateException("the first publication fails");
              }
            });
    Runnable read =
        () -> failing.applyRead(failing.startRead(), createNames("a"), readTables(List.of("a")));
    assertThatThrownBy(read::run).isInstanceOf(IllegalStateException.class);
    read.run();
    read.run();
    assertThat(publicationCount).hasValue(2);
  }

  private List<String> listLoadedTables() {
    return tables.getState().definitions().tables().stream()
        .map(table -> table.name() + ":" + table.columns().size())
        .toList();
  }

  private Connector createConnector() {
    return Reflection.newProxy(
        Connector.class,
        (_, method, arguments) ->
            switch (method.getName()) {
              case "listRelations" -> listRelations();
              case "discoverRelations" -> readTables(versionsByName.keySet());
              case "readRelations" -> {
                List<String> names =
                    ((Set<?>) arguments[1])
                        .stream().map(one -> ((ExposedName) one).name()).toList();
                readNames.addAll(names);
                yield readTables(names);
              }
              default -> throw new UnsupportedOperationException(method.getName());
            });
  }

  private RelationListing listRelations() {
    return new RelationListing(
        versionsByName.entrySet().stream()
            .map(entry -> new ListedRelation(createName(entry.getKey()), entry.getValue(), false))
            .toList(),
        Set.of());
  }

  private Discovery readTables(Collection<String> names) {
    return new Discovery(
        names.stream().filter(versionsByName::containsKey).map(this::createTable).toList());
  }

  private Table createTable(String name) {
    List<TableColumn> columns =
        IntStream.range(0, versionsByName.getOrDefault(name, 0))
            .mapToObj(index -> new TableColumn("column" + index, Type.INTEGER, true))
            .toList();
    return new Table("sales", "sales", name, columns, List.of(), List.of(), null);
  }

  private static Set<ExposedName> createNames(String... names) {
    return Stream.of(names).map(TableReaderTest::createName).collect(Collectors.toSet());
  }

  private static ExposedName createName(String name) {
    return new ExposedName("sales", name);
  }
}

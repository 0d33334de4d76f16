package dev.shunter.catalog;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunter.core.catalog.Table;
import dev.shunter.core.catalog.TableColumn;
import dev.shunter.core.catalog.UnservedRelationException;
import dev.shunter.core.catalog.View;
import dev.shunter.core.connector.BackendUnavailableException;
import dev.shunter.core.connector.Discovery;
import dev.shunter.core.connector.ExposedName;
import dev.shunter.core.connector.RelationListing;
import dev.shunter.core.connector.RelationListing.ListedRelation;
import dev.shunter.core.type.Type;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A snapshot that lists tables whose definitions it does not hold. */
class CatalogSnapshotTest {
  private static final ExposedName ORDERS = new ExposedName("sales", "orders");
  private static final ExposedName SALARIES = new ExposedName("sales_hr", "salaries");
  private static final RelationListing LISTING =
      new RelationListing(
          Stream.of(ORDERS, SALARIES).map(name -> new ListedRelation(name, 0, true)).toList(),
          Set.of());

  private final RelationIndex index = new RelationIndex(Map.of("sales", LISTING));
  private final List<ExposedName> readNames = new ArrayList<>();

  @Test
  void listsATableWithoutReadingIt() {
    CatalogSnapshot catalog = createSnapshot();
    assertThat(catalog.streamListedRelations())
        .allMatch(Relation::isPlaceholder)
        .extracting(Relation::name)
        .containsExactly("orders", "salaries");
    assertThat(catalog.isReadOnlySchema("sales_hr")).isTrue();
    assertThat(catalog.findTable("sales", "absent")).isNull();
    assertThat(readNames).isEmpty();
  }

  @Test
  void readsATableOnceAndKeepsItsOids() {
    CatalogSnapshot catalog = createSnapshot();
    long oid = requireNonNull(catalog.findListedRelation("sales", "orders")).oid();
    Long indexOid = catalog.findIndexOid("sales", "orders_pkey");

    assertThat(catalog.findTable("sales", "orders"))
        .isEqualTo(createTable(ORDERS))
        .isSameAs(catalog.findTable("sales", "orders"));
    assertThat(readNames).containsExactly(ORDERS);
    CatalogSnapshot later = createSnapshot();
    assertThat(requireNonNull(later.findRelation("sales", "orders")).oid()).isEqualTo(oid);
    assertThat(later.findIndexOid("sales", "orders_pkey")).isNotNull().isEqualTo(indexOid);
  }

  @Test
  void servesNoListedTableOfASchemaWithAnotherOwner() {
    CatalogSnapshot catalog =
        createSnapshot()
            .withoutSchemas((_, schema) -> schema.equals("sales_hr") ? "created views" : null);
    assertThat(catalog.streamListedRelations())
        .extracting(Relation::name)
        .containsExactly("orders");
    assertThat(catalog.isReadOnlySchema("sales_hr")).isFalse();
    assertThatThrownBy(() -> catalog.findTable("sales_hr", "salaries"))
        .isInstanceOf(UnservedRelationException.class);
    assertThat(catalog.findTable("sales", "orders")).isNotNull();
    assertThat(readNames).containsExactly(ORDERS);
  }

  @Test
  void listsNoTableWhoseNameAConfiguredViewHas() {
    var owners = new SchemaOwners(Map.of(), List.of(new View("sales_hr", "pay", "SELECT 1")));
    SchemaOwners.RestrictedListing restricted = owners.restrictListing("sales", LISTING);
    assertThat(restricted.listing().relations())
        .extracting(ListedRelation::name)
        .containsExactly(ORDERS);
    assertThat(restricted.conflicts().unservedRelations())
        .singleElement()
        .matches(relation -> relation.formatMessage().contains("configured views"));
  }

  @Test
  void keepsASchemaUndiscoveredAfterAReadAheadOfTheFirstListing() {
    CatalogSnapshot catalog =
        new CatalogSnapshot(
            0,
            List.of("sales"),
            List.of(new Discovery(List.of(createTable(SALARIES)))),
            List.of(),
            Map.of("sales", () -> "not listed"));
    assertThat(catalog.findTable("sales_hr", "salaries")).isNotNull();
    assertThatThrownBy(() -> catalog.findTable("sales_hr", "other"))
        .isInstanceOf(BackendUnavailableException.class);
  }

  private CatalogSnapshot createSnapshot() {
    return new CatalogSnapshot(
        0,
        List.of("sales"),
        List.of(new Discovery(readNames.stream().map(CatalogSnapshotTest::createTable).toList())),
        List.of(),
        Map.of(),
        new DefinitionLoader(
            index,
            Set.of(),
            namesByBackend -> {
              namesByBackend.values().forEach(readNames::addAll);
              return createSnapshot();
            }));
  }

  private static Table createTable(ExposedName name) {
    List<TableColumn> columns = List.of(new TableColumn("id", Type.INTEGER, false));
    return new Table("sales", name.schema(), name.name(), columns, List.of(0), List.of(), null);
  }
}

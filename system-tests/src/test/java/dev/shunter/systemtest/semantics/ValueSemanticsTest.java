package dev.shunter.systemtest.semantics;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.core.type.Type;
import dev.shunter.sandbox.data.Sql;
import dev.shunter.systemtest.support.SharedFixtures;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/**
 * Compares the core module's functions, casts and codecs with a real PostgreSQL. For a wider run,
 * set the system properties {@code shunter.semantics.combinations} and {@code
 * shunter.semantics.seed}.
 */
class ValueSemanticsTest {
  private static final String DAYLIGHT_SAVING_ZONE = "America/New_York";

  @BeforeAll
  static void createCitextExtension() throws SQLException {
    try (Connection connection = SharedFixtures.getReference().openConnection()) {
      Sql.executeStatement(
          connection,
          "CREATE SCHEMA IF NOT EXISTS extensions; CREATE EXTENSION IF NOT EXISTS citext SCHEMA extensions");
    }
  }

  @Test
  void caseMappingsAndCharacterClassesAgree() throws Exception {
    assertAgreement(UnicodeProbes.createAll(), "UTC");
  }

  @Test
  void everyOverloadAgrees() throws Exception {
    assertAgreement(FunctionProbes.createAll(_ -> true), "UTC");
  }

  @Test
  void timeZoneDependentOperationsAgree() throws Exception {
    assertAgreement(
        FunctionProbes.createAll(types -> types.contains(Type.TIMESTAMPTZ)), DAYLIGHT_SAVING_ZONE);
    assertAgreement(TypeProbes.createCastProbes(), DAYLIGHT_SAVING_ZONE);
    assertAgreement(TypeProbes.createCodecProbes(), DAYLIGHT_SAVING_ZONE);
  }

  @Test
  void overloadResolutionAgrees() throws Exception {
    assertAgreement(FunctionProbes.createResolutionProbes(TypeProbes.TYPES), "UTC");
  }

  @Test
  void textAndBinaryFormsAgree() throws Exception {
    assertAgreement(TypeProbes.createCodecProbes(), "UTC");
    assertAgreement(TypeProbes.createFloatProbes(), "UTC");
  }

  @Test
  void castsAgree() throws Exception {
    assertAgreement(TypeProbes.createCastProbes(), "UTC");
  }

  @Test
  void comparisonsAndCommonTypesAgree() throws Exception {
    assertAgreement(TypeProbes.createComparisonProbes(), "UTC");
  }

  @Test
  void randomPatternsAgree() throws Exception {
    assertAgreement(new PatternProbes().createAll(), "UTC");
  }

  @Test
  void expressionsThatChangedBetweenVersionsAgree() throws Exception {
    assertAgreement(VersionProbes.createAll(), "UTC");
  }

  private static void assertAgreement(List<Probe> probes, String timeZone) throws Exception {
    assertThat(probes).isNotEmpty();
    assertThat(
            new ProbeRunner(SharedFixtures.getReference().getJdbcUrl())
                .findMismatches(probes, timeZone))
        .isEmpty();
  }
}

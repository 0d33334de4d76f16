package dev.shunter.testing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.platform.engine.discovery.DiscoverySelectors.selectMethod;

import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.platform.engine.TestExecutionResult;
import org.junit.platform.testkit.engine.EngineTestKit;

class KnownBugTest {
  @ParameterizedTest
  @CsvSource({
    "failWithSymptom, ABORTED",
    "failWithSymptomInCause, ABORTED",
    "failWithOtherSymptom, FAILED",
    "succeed, FAILED",
    "succeedIntermittently, SUCCESSFUL"
  })
  void onlyTheRecordedSymptomIsExpected(String methodName, TestExecutionResult.Status expected) {
    assertThat(
            EngineTestKit.engine("junit-jupiter")
                .selectors(selectMethod(Examples.class, methodName))
                .execute()
                .testEvents()
                .finished()
                .map(event -> event.getRequiredPayload(TestExecutionResult.class).getStatus()))
        .containsExactly(expected);
  }

  /** Surefire does not run nested classes by itself. */
  static class Examples {
    @Test
    @KnownBug(id = "EXAMPLE", symptom = "wrong sum")
    void failWithSymptom() {
      throw new AssertionError("wrong sum: 3");
    }

    @RepeatedTest(1)
    @KnownBug(id = "EXAMPLE", symptom = "ArithmeticException")
    void failWithSymptomInCause() {
      throw new IllegalStateException("query failed", new ArithmeticException());
    }

    @Test
    @KnownBug(id = "EXAMPLE", symptom = "wrong sum", isIntermittent = true)
    void failWithOtherSymptom() {
      throw new AssertionError("wrong count: 3");
    }

    @Test
    @KnownBug(id = "EXAMPLE", symptom = "wrong sum")
    void succeed() {}

    @Test
    @KnownBug(id = "EXAMPLE", symptom = "wrong sum", isIntermittent = true)
    void succeedIntermittently() {}
  }
}

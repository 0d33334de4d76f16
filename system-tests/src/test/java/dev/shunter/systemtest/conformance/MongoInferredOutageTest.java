package dev.shunter.systemtest.conformance;

import static dev.shunter.systemtest.conformance.MongoDeployment.waitUntilServed;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.shunter.systemtest.support.Queries;
import dev.shunter.systemtest.support.SharedFixtures;
import java.sql.Connection;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Queries of inferred collections while the backend or the planner is paused. */
final class MongoInferredOutageTest extends MongoInferredFixture {
  /** HIST1 and HIST4. A query's own timeout would give 57014. */
  @ParameterizedTest
  @ValueSource(
      strings = {"SELECT * FROM %s WHERE _id = 7", "SELECT price / 2 FROM %s WHERE _id = 7"})
  void refusesQueriesThatSampleAFrozenBackend(String template) throws Exception {
    String query = template.formatted(BACKEND + "." + createPrices(3000));
    readValue("learned", query);
    sandbox.pause(BACKEND);
    try {
      List<CompletableFuture<Throwable>> failures =
          IntStream.range(0, 20)
              .mapToObj(
                  _ ->
                      CompletableFuture.supplyAsync(
                          () -> catchThrowable(() -> readValue("learned", "9s", query)),
                          Thread::startVirtualThread))
              .toList();

      assertThat(failures)
          .map(CompletableFuture::join)
          .allSatisfy(
              failure -> assertThat(failure).hasFieldOrPropertyWithValue("SQLState", "HV00N"));
    } finally {
      sandbox.resume(BACKEND);
      waitUntilServed(() -> readValue("learned", query));
    }
  }

  /**
   * HIST32. The first query's read of the clock, or its sample, times out because of the pause, and
   * the second query shares that read. The backend is frozen for 1.6 s of the planner's own time.
   */
  @ParameterizedTest
  @CsvSource({"SELECT _id FROM %s WHERE _id = 7, 3300", "SELECT * FROM %s WHERE _id = 7, 5200"})
  void answersQueriesThatShareAReadFromBeforeAPause(String template, long pauseMillis)
      throws Exception {
    String query = template.formatted(BACKEND + "." + createPrices(10));
    try (Connection first = SharedFixtures.openConnection(sandbox, 0);
        Connection second = SharedFixtures.openConnection(sandbox, 0);
        ExecutorService clients = Executors.newVirtualThreadPerTaskExecutor()) {
      Queries.readValue(first, query);
      Queries.readValue(second, query);
      List<Future<String>> answers = new ArrayList<>();
      try {
        sandbox.pause(BACKEND);
        answers.add(clients.submit(() -> Queries.readValue(first, query)));
        Thread.sleep(300);
        sandbox.pause(PLANNER);
        Thread.sleep(pauseMillis);
        sandbox.resume(PLANNER);
        Thread.sleep(150);
        answers.add(clients.submit(() -> Queries.readValue(second, query)));
        Thread.sleep(1100);
      } finally {
        sandbox.resume(BACKEND);
        sandbox.resume(PLANNER);
      }

      for (Future<String> answer : answers) {
        assertThat(answer.get()).isEqualTo("7");
      }
    }
  }
}

package dev.shunter.bench.environment;

import dev.shunter.bench.answer.AnswerCheck;
import dev.shunter.bench.load.Answer;
import dev.shunter.bench.workload.Query;
import dev.shunter.sandbox.support.SandboxException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import picocli.CommandLine.Option;

/** The command-line options of the benchmarks that time one query at a time. */
public final class SuiteOptions {
  @Option(
      names = "--queries",
      paramLabel = "REGEX",
      description = "Only the queries whose name contains a match.")
  public Pattern namePattern = Pattern.compile("");

  @Option(
      names = "--repetitions",
      paramLabel = "COUNT",
      description = "Alternating runs of each query, of which the median counts.")
  public int repetitionCount = 3;

  @Option(
      names = "--timeout",
      paramLabel = "SECONDS",
      description = "The longest that one run may take.")
  public int timeoutSeconds = 30;

  @Option(
      names = "--no-reference",
      description =
          "Take the expected answers from the policy prior, for data that has no room for a reference database.")
  public boolean omitsReference;

  /** Returns the expected answer of each query. */
  public Map<Query, Answer> computeAnswers(BenchEnvironment environment, List<Query> queries)
      throws SQLException {
    if (!omitsReference) {
      return AnswerCheck.computeAnswers(queries, environment.getReference()::openConnection);
    }
    Map<Query, Answer> answers = new HashMap<>();
    try (Connection connection = environment.listPlanners("prior").getFirst().openConnection()) {
      for (Query query : queries) {
        answers.put(query, Answer.executeQuery(connection, query));
      }
    }
    return answers;
  }

  /** Validates the options, and returns the selected ones of a suite's queries. */
  public List<Query> selectQueries(List<Query> queries) {
    List<Query> selected =
        queries.stream().filter(query -> namePattern.matcher(query.templateName()).find()).toList();
    if (repetitionCount < 1 || timeoutSeconds < 1) {
      throw new SandboxException("--repetitions and --timeout must be positive");
    }
    if (selected.isEmpty()) {
      throw new SandboxException("no query of the suite has a name that matches " + namePattern);
    }
    return selected;
  }
}

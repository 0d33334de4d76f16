package dev.shunter.bench.placement;

import dev.shunter.bench.load.Answer;
import dev.shunter.sandbox.PlannerDescription;
import dev.shunter.sandbox.data.Sql;
import dev.shunter.sandbox.support.Http;
import dev.shunter.sandbox.support.Json;
import dev.shunter.sandbox.support.Tasks;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;

/** Reads the plans of a planner's recent executions from its console. */
record PlanReader(PlannerDescription planner) {
  ExecutedPlan readPlan(String observationId) throws SQLException {
    try (Connection connection = DriverManager.getConnection(planner.jdbcUrl())) {
      String queryId =
          Answer.executeText(
                  connection,
                  "SELECT query_id FROM shunter.queries WHERE observation_id = "
                      + Sql.quoteLiteral(observationId))
              .rows()
              .getFirst();
      return new ExecutedPlan(
          Tasks.callStep(
              "read the plan of query " + queryId,
              () ->
                  Json.MAPPER.readTree(
                      Http.getText(planner.consoleUrl() + "api/queries/" + queryId))));
    }
  }
}

package dev.shunter.bench.peak;

import dev.shunter.bench.load.ClosedLoop;
import dev.shunter.bench.load.ErrorReport;
import dev.shunter.bench.load.QueryRecord;
import dev.shunter.bench.workload.PeakWorkload;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;

/**
 * Measures the resources per query of each template. CPU time cannot be attributed inside a mix, so
 * each template runs alone, and what the target uses when idle is subtracted.
 */
final class TemplateProfiler {
  private static final int CONNECTION_COUNT = 4;

  private TemplateProfiler() {}

  static Map<String, ResourceUsage> profileTemplates(
      Target target, PeakWorkload workload, Duration durationPerTemplate) throws SQLException {
    try (ClosedLoop loop = new ClosedLoop(target.endpoints(), CONNECTION_COUNT)) {
      ResourceUsage start = ResourceUsage.readUsage(target);
      LockSupport.parkNanos(durationPerTemplate.toNanos());
      ResourceUsage previous = ResourceUsage.readUsage(target);
      ResourceUsage idleUsage = previous.subtractUsage(start);
      Map<String, ResourceUsage> usageByTemplate = new HashMap<>();
      for (String templateName : workload.getTemplateNames()) {
        List<QueryRecord> records =
            loop.runQueries(() -> workload.drawQuery(templateName), durationPerTemplate);
        ErrorReport.printErrors(records);
        ResourceUsage current = ResourceUsage.readUsage(target);
        usageByTemplate.put(
            templateName,
            current.subtractUsage(previous).subtractUsage(idleUsage).divideBy(records.size()));
        previous = current;
      }
      return usageByTemplate;
    }
  }
}

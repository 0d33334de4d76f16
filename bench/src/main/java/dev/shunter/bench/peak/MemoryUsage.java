package dev.shunter.bench.peak;

import dev.shunter.sandbox.support.Tasks;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** The resident memory of the largest planner in MB, now and at its peak; NaN if none is local. */
record MemoryUsage(double residentMegabytes, double peakResidentMegabytes) {
  static MemoryUsage readUsage(Target target) {
    List<String> lines =
        target.processGroups().getOrDefault("planners", List.of()).stream()
            .map(processId -> Path.of("/proc/" + processId + "/status"))
            .filter(Files::exists)
            .flatMap(
                file -> Tasks.callStep("read " + file, () -> Files.readAllLines(file)).stream())
            .toList();
    return new MemoryUsage(
        findLargestMegabytes(lines, "VmRSS:"), findLargestMegabytes(lines, "VmHWM:"));
  }

  private static double findLargestMegabytes(List<String> lines, String field) {
    return lines.stream()
        .filter(line -> line.startsWith(field))
        .mapToDouble(line -> Double.parseDouble(line.replaceAll("\\D", "")) / 1024)
        .max()
        .orElse(Double.NaN);
  }
}

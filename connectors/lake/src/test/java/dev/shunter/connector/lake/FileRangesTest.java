package dev.shunter.connector.lake;

import static dev.shunter.connector.lake.LakeFixture.compareColumn;
import static dev.shunter.connector.lake.LakeFixture.createScan;
import static dev.shunter.connector.lake.LakeFixture.readRows;
import static dev.shunter.connector.lake.LakeFixture.writeQuery;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunter.core.expression.ComparisonOperator;
import dev.shunter.core.plan.PlanNode.Filter;
import dev.shunter.core.plan.PlanNode.Scan;
import java.nio.file.Files;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Look-ups that skip files by the ranges of an earlier look-up. */
class FileRangesTest extends MockS3Suite {
  /** The absence of an error would reveal the ranges. */
  @Test
  void prunesNoTableByTheRangesOfDeniedObjects() throws Exception {
    Scan scan = createExcludedFiles();
    server.forbidReads();
    assertThatThrownBy(() -> lookUpKey(scan, 7)).hasMessageContaining("403");
  }

  @Test
  void discardsTheRangesOfAnObjectOnceAReadIsDenied() throws Exception {
    Scan scan = createExcludedFiles();
    server.forbidReads("t/part-1.parquet");
    assertThatThrownBy(() -> lookUpKey(scan, 2)).hasMessageContaining("403");
    assertThatThrownBy(() -> lookUpKey(scan, 1)).hasMessageContaining("403");
  }

  @Test
  void findsAKeyInAFileWhoseEarlierVersionWasExcluded() throws Exception {
    Scan scan = createExcludedFiles();
    assertThat(lookUpKey(scan, 2)).containsExactly("2");
    writeQuery(directory.resolve("t/part-0.parquet"), "SELECT 7::BIGINT AS id");
    assertThat(lookUpKey(scan, 7)).containsExactly("7");
  }

  /** Writes the keys 1 and 2 to a file each, and has a look-up exclude both files. */
  private Scan createExcludedFiles() throws Exception {
    Files.createDirectories(directory.resolve("t"));
    writeQuery(directory.resolve("t/part-0.parquet"), "SELECT 1::BIGINT AS id");
    writeQuery(directory.resolve("t/part-1.parquet"), "SELECT 2::BIGINT AS id");
    Scan scan = createScan(connector, "t");
    assertThat(lookUpKey(scan, 7)).isEmpty();
    return scan;
  }

  private List<String> lookUpKey(Scan scan, long key) {
    return readRows(
        connector, new Filter(scan, compareColumn(scan, "id", ComparisonOperator.EQUAL, key)));
  }
}
